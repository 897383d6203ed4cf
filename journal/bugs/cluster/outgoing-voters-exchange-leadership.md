# Two outgoing voters exchanged the leadership at every tick

**Found by** `HostRandomTest` with seed 50055.

**Symptom.** A group had 20 elections per second, and its voter change never ended.

**Cause.** If the chosen successor could not lead, an outgoing leader took any other voter. A second outgoing voter then did the same.

**Fix.** That transfer excludes outgoing voters. It only restricts the target of a transfer, so no rule of votes or commits changes.

**Test.** `MembershipChangeTest.OutgoingVotersDoNotExchangeTheLeadership` failed without the fix. That seed passes.

**Cost.** While no remaining voter can lead, the outgoing leader serves and the change waits.

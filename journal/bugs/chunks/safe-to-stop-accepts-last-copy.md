# `safe-to-stop` accepted an active disk with the last copy

**Found by** the independent retest of hung and partly unreadable disks. One node was down during a write, and a second node's disk was replaced. The third disk had an unreadable
batch header or was absent. `disk safe-to-stop` accepted it, and its replacement lost the synced file, in 3 of 3 runs each. Release 0.3.0 does the same.

**Cause.** A member counted as complete if it had the chunks that the other disks listed.

**Fix.** If a stopped disk is absent, faulty or has an unread range, both commands run the handover audit on the other members of its groups. One of them must have every referenced chunk.
A metadata disk now reports its unread range too. Refusing such a disk outright would have refused every single failure.

**Tests.** The three `SafeToStopTest.*IsRefused` cases failed without the audit. The retest's script passes.

**Cost.** That command scans the blocks of every shard, which was not timed at scale. Administrators may call the audit's three methods (228, 290 and 293).

**Open.** Older nodes cannot take part in an audit, so before feature version 3 it is required only after the loss of a majority (`SafeToStopTest.KnownIssue*`).
Requiring it always would block the upgrade of a cluster with one failed disk.

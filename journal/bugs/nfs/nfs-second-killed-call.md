# The second of two killed NFS calls applies after a network outage

**Found by** the first test of the [fix for one killed call](nfs-killed-request-outlasts-outage.md). With Linux 6.1, a killed `fstat` and then a killed `ftruncate` emptied a later frame in 5 of 5 rounds.

**Cause.** Linux gives the slot of a killed call to the next one. After an outage, TCP sends one segment, and the rest when that is acknowledged. The second request thus follows the reply to the first, like a real round trip.

**Fix.** After 450 ms of silence of a Linux session, a destructive request that arrives within 20 ms of the first reply is held until then, and refused with `NFS4ERR_RETRY_UNCACHED_REP`.
`nfs4_do_handle_exception` repeats the call at once after that status, without the interruptible 100 ms of `NFS4ERR_DELAY`. A killed caller repeats nothing.

| Option | Why not |
|---|---|
| Refuse at once, and accept the repetition | An equal killed call in the same queue would pass for it. |
| Require a second round trip | A third killed call supplies it. |
| Delay the first reply after each silence | Every call after an idle time would wait. |
| Count the silence of each connection | With `nconnect`, each repetition goes to another silent connection. |

**Test.** `NfsAbandonedRequest.DoesNotRunBehindAnotherKilledCallAfterANetworkOutage`. The run with Linux lost 0 of 5 frames; it depends on the round trip, so it is not part of the suite.

**Cost.** The first removal or change of attributes after an idle time takes up to 20 ms and one round trip more, and its refusal is one commit. Renames are exempt. With Linux 6.1 on a busy machine, 24 such calls took 26 to 52 ms, also with `nconnect=4`.

**Remains.** The second request still runs if it arrives over 20 ms after the reply: from a distant machine, behind much queued data, after a further packet loss, or on another connection of `nconnect`
(`KnownIssueDoesNotRunBehindAnotherKilledCallOfADistantMachine`). No field of `SEQUENCE` repeats a value of the server, so those bytes and times equal a lookup and a removal of a waiting caller.

# An overload of NFS renames outlasts its cause

**Found by** a later independent test of the core: 60 s after a surge of 10 s, calls still took 94 s. 0.3.0 recovered within 17 s.

**Cause.** The [fix for killed requests](011-killed-nfs-unlink.md) refuses a rename after 250 ms, and each attempt logged an announcement and a refusal.

**First fix.** A request that has already expired is not announced. On a busy machine the script then passed in 2 of 3 runs, and in 0 of 2 without the change.

**Fix for renames.** A node extends their timeout by twice the latency of a recent rename. Linux repeats a killed rename anyway, so nothing is lost by that.
In the surge of `NfsOverloadTest.SlowRenamesAreNotRepeated`, 10 announced renames were refused instead of 496. In three simulated surges, the backlog ended 1 to 2 s earlier, and within 1 s of a build without timeouts.
The script of the find was not run again.

**Fix for the other requests.** In 0.4.0, each removal and attribute change started with 250 ms again, because a timeout that follows the latency lets a killed `unlink` apply that much later.
The rule of renames was tried for them, and did that: one request that a pause of 1 s had slowed let an abandoned removal run after 700 ms (`DoesNotRunAfterAPauseHasSlowedAnotherRequest`).
They now get only a latency that two requests have had, of which one ended before the other started. A pause slows only requests that overlap, and an overload also the later ones.
`NfsAbandonedRequest.SlowClusterDoesNotRepeatEveryRemoval` was an expected failure with at least 8 repetitions of 8 removals, and now has fewer than 4. Under overload, a killed `unlink` can apply later by twice the latency.

A reconnection also made the server refuse a pending removal or truncation. In one simulated seed, a client with a silence timeout of 5 ms reconnected in each
attempt of a truncation. Letting that client keep a longer timeout only hid the repetition, and was undone.
A connection's first request is now exempt from the fence, because its resend shows that the client has not abandoned it. `NfsAbandonedRequest.ResendOnANewConnectionIsNotRefused` failed before.

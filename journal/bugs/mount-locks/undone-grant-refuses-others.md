# A lock call that failed with `EAGAIN` had held its lock for a minute

**Found by** `promises_hold`, in the second of two runs on Linux 7.3.

**Symptom.** A mount was cut off for 59 s during an `F_SETLK` of one byte, which then returned `EAGAIN`. Meanwhile every exclusive request for that byte was refused or blocked, although no call that succeeded had it.

**Cause.** A regression of [the refresh in a grant](grant-keeps-old-size.md). The lock was granted just before the partition, and the refresh of the other files timed out after 2 s.
The mount undid the grant as soon as it could, and repeated the request, which a waiter had overtaken. Any delay of 2 s in a refresh could do that.

**Fix.** A grant keeps its lock during the refresh. So that a known outage blocks no other mount, the call first reads the attributes of one changed or unleased file of each other shard, without the lock.
That wait has no timeout, like any other call during an outage.

| Option, not built | Why not |
|---|---|
| A longer first timeout, or one that runs only while the lock's shard answers | The wrong answer only becomes rarer |
| Keep the lock, without the first wait | A mount with one unavailable file would block every lock that it requests |
| A whole refresh before the request | Each refused `F_SETLK` would drop pages |
| The first wait before each attempt of a blocked call | It would delay every handover, and such a mount would lose it to others |

**Tests.** `MountDelayedLockFileTest.GrantKeepsItsLockDuringASlowRefresh` and `MountUnavailableShardTest.LockCallWaitsForAnUnavailableFileWithoutTheLock` failed before the fix.
`KillDuringASlowRefreshUndoesTheGrant` guards the end of the longer wait. Each passed 50 times.

**A regression of that fix.** An independent tester (a model) found that the waiting grant kept the file's mutex, so another process's unlock or close took 40 s of a 40 s outage.
After 2 s, the release of another owner now bypasses that mutex; the tester's script then measured 2.0 s. Releasing the mutex in every refresh was not built, because it would reorder ordinary calls.
A shared waiter had also ignored `SIGKILL` if any owner had an exclusive range; now only a real downgrade does. `OtherOwnersReleaseTheirLocksDuringASlowRefresh` failed before, and passed 30 times.

**Cost.** One more round trip for a lock request beside changed or unleased files of other shards. If an outage begins while a call waits for its lock, the call can then hold that for 2 minutes instead of 2 s.

**Remains.** A grant is still undone after those 2 minutes, and after 2 s for a signal or a restart of the daemon. Other calls have then conflicted with a lock that no program had. None of them gets a conflicting lock.

# Calls on a healthy shard wait for the root's shard (partly open)

**Found by** an independent test of clients.

**Symptom.** With the root's shard paused, a read after a remote truncation blocked in 3 of 3 runs. A lock call after a remote size change,
beside a pending `mkdir` in the root, blocked in 2 of 2. 1634120 has the bug too.

## The read

**Cause.** `prepare_short_reply` fetched the root's attributes before each attempt to lower the kernel's size, so that an outage could not use up the attempts and expose zeros.
Since be8ba94 an attempt needs nothing from that shard if it opens the file by its handle.

**Fix.** The mount first opens the file by its handle, without a timeout, and fetches the root's attributes only if that fails.

**Test.** `MountUnavailableRootTest.ReadOfATruncatedFileDoesNotNeedTheShardOfTheRoot` failed without the fix.

**Cost.** Each attempt starts two more threads. Three readers ran for 30 s beside a loop of `fstat` and about 2,100 remote truncations and appends.
The zeros are the README's known issue.

| Build | Reads in three runs | Reads with zeros |
|---|---|---|
| bc4610e | 37,176, 42,963, 52,199 | 1, 1, 2 |
| Fixed | 35,244, 38,940, 42,746 | 0, 0, 3 |

**Open.** A daemon without `CAP_DAC_READ_SEARCH` looks the file up in the root, whose inode lock a blocked call can hold. Without the wait, its read could return zeros after 2 s.
`KnownIssueReadWithoutFileHandlesDoesNotNeedTheShardOfTheRoot` expects the wait.

## The lock call (open)

**Cause.** `refresh_kernel_file_size` looks the file up in the root, and `mkdir` holds the root's inode lock until its reply. An open calls the same function.

**Not tried.** A file handle needs no such lock, but the mount answers its own getattr as one of `prepare_short_reply`, which never raises the size.
A third kind of internal getattr would change every open and lock after a size change, and a wrong size under a lock loses data. The wait loses none.

**Test.** `KnownIssueLockCallDoesNotWaitForAMkdirInTheRoot` expects the wait.

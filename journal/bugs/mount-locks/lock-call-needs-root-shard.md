# A lock call waited for the root's shard

**Found by** the review of 6f2739c, as a lead.

**Symptom.** While the only replica of the root's shard was paused, none of 12 lock calls on cached `O_RDWR` files returned in 10 s. At dadb3ca, 10 did; the paused node also had other shards.
A lock call after a remote change of the size waited in release 0.3.0 too.

**Cause.** The daemon reaches the file through its own mount point, and the kernel checks the root's permissions with a getattr.

**Fix.** The mount answers that getattr with the last permissions that it has reported, so the reply changes no other caller's rights.

**Test.** `MountUnavailableRootTest.LockCallDoesNotNeedTheShardOfTheRoot` fails at 4db9d9f.

**Second fix.** A daemon without root still waited unless the root had all three search bits, even if its user owned the root. The mount now checks the rights of that user.
`LockCallOfAnUnprivilegedOwnerDoesNotNeedTheShardOfTheRoot` failed without that.

**Limit.** The daemon still asks the shard if the last permissions deny its user the search, because an outdated refusal would fail the call. That user cannot open any path of the mount.
`KnownIssueLockCallWithoutSearchPermissionDoesNotNeedTheRoot` expects the wait.

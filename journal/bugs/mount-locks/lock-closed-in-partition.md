# The stores under a lock that was closed during a partition overwrote the next holder's data

**Found by** an independent tester (a model), in its test of histories, find 1.

**Symptom.** A process stored to a mapping under a lock file, and closed that file while its mount was cut off. After the expiry, the old page replaced the next holder's synced data. With `flock` nobody got an error.

**Cause.** The fence searched the open handles for lost locks. The closed handle was gone, although its write-back still waited for the servers, and then used the next session.

**Fix.** The end of a session starts [the fence](../../design/mount-fence.md) if the release of any granted lock is unconfirmed. A request records the fence's epoch when it arrives, so it fails even if it is served afterwards.

**Test.** `MountLostLockTest.StoreUnderALockThatIsClosedDuringAPartitionIsDiscarded`.

**Cost.** Every change that waits during such an outage fails with `EIO`, whichever process made it.

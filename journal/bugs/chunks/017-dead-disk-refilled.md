# A disk that died of read errors became active and was refilled

- **Found by:** the independent test of redundancy, find 2.
- **Symptom:** With 20% of a device unreadable, the disk became dead, and 40 s later active with its full share. The loss of two machines then left half of the files unreadable.
- **Cause:** The rebuild empties the disk, so no read fails any more. A handover verified each new copy from the page cache.
- **Fix:** A disk that is dead, failing and has had read errors gets the file `failed`, and stays failing until the operator deletes it (`FailureMarker`). `ChunkStore::verify_chunk`, which serves handovers, repairs, the scrub and `fsck`, drops the range from the page cache first.
- **Tests:** `DataDiskTest.DiskThatDiedOfReadErrorsStaysDeadUntilItIsAccepted` and `ChunkDamageTest.VerificationReadsTheDeviceAndNotThePageCache`. Both failed without the fix.
- **Cost and limits:** A disk whose read errors were transient, but outlasted the timeout, needs the operator. A handover reads each chunk once more from the device. The label poll still reads through the cache.

**Script.** It waited for `healthy` after each restart, but the failed disk now keeps `status` degraded. A copy waits for all replicas, copies and fragments instead. It shows the bug in 0.3.0 and passes now.

# The encoder took all space that appeared on the data disks

**Found by** the independent test of f4194b65, in 3 of 3 runs and without a script: after a disk's replacement or a deletion, `df` returned to 0 without a write.

**Cause**, from reading. While data disks are full or absent, large files go to the metadata disks. Their move to the data disks frees as much as it takes, so it did not count as adding space. But `df` counts only the data disks.

**Fix.** That move waits for a fifth of the capacity, like every rewrite that adds space. Until then the metadata disks keep the files, within the reserve that closes their groups.

**Test.** `BackgroundEncoderTest.BulkDataStaysOnFlashWhileTheDataDisksAreNearlyFull`. The tester's steps were not repeated on real nodes.

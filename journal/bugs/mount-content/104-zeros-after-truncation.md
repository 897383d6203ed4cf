# Reads returned zeros after a truncation

**Found by** the independent test of file data, find 7, and the independent test of suspected bugs, find 24.

**Symptom.** A new descriptor read zeros after a remote truncation beside a local appender, and a process after its own `ftruncate` beside readers.

**Cause.** An append in flight, or a raise for a reader, restored the kernel's old size.

**Fix.** The refresh of a file with a writer starts with a setattr, which waits for the inode lock. An append that ends below the kernel's offset
records the shrink. A raise uses the newest size, and a truncation discards it or waits for it.

**Test.** `MountSizeOrderTest.OpenAfterARemoteTruncationReadsNoZerosBesideAnAppender` and `RaiseForAReaderDoesNotFollowALocalTruncation` failed before
the fix. The reports' scripts pass.

`MountDelayedMessageTest` forces both orders by delaying one message of the daemon. `AppendDoesNotRestoreTheOldSizeAfterAnOpen` fails on 1634120, and
`RaiseForAReaderDoesNotFollowALocalTruncation` fails if `store_file_size` omits its check.

## Older descriptors, and reads during a local truncation

**Cause.** `fuse_read_update_size` ignores a short reply after any concurrent change of the inode, and the read returns the page's padding.

**Fix.** The mount holds such a reply until it has seen a small enough size in the kernel, and lowers that with a getattr or setattr of its own.

**Test.** `ReadAfterARemoteTruncationReturnsNoZeros`, `ReadDuringALocalTruncationReturnsNoZeros` and `AppendAfterARemoteTruncationExposesNoPadding` failed before
the fix. Three readers beside 60 truncations per second had zeros in about 1% of their reads, and now in none, also beside `chmod`, `link` and lock calls.

**Cost.** The first read at the end of a shortened file takes some milliseconds more.

**Retest.** The second retest of file data found stalls of 8 s and `EIO`. An extending write or a `fallocate` sets `FUSE_I_SIZE_UNSTABLE`, and can then wait for the page of the read.
The mount now sends the short reply once the kernel has ignored its attempts, or after about 2 s. `ShortReadDuringAnExtendingWriteReturnsItsContent` failed before,
and the four scripts pass. Such a read can still have zeros.

**Still open.** `fuse_write_update_attr` sets the size after an append from the offset at the start of the call, whatever the daemon has done meanwhile.
Beside a continuous appender, 0.1 to 0.3% of those reads still had zeros, instead of 31%. Holding the reads for the whole append stalled them for 16 s,
because the append waits for their pages. `tests/known_bugs/stress/zeros_after_remote_truncation.py` shows it. After `umount -l` the mount cannot lower the size.

## Zeros and lost stores after the file had grown again

**Found by** the third retest, once in 220,000 reads, and the third independent test of clients, in 3 of 2,679 reads on Linux 6.1.

**Cause.** `fuse_change_attributes` lowers the size, and then calls `truncate_pagecache` without a lock. If the mount raised the size in between, that zeroed the rest of a
valid page and discarded dirty ones. A short read that began after a raise had dropped the pages also left its padding below the new size.

**Fix.** A raise waits for the daemon's own lowering `stat`. It waits for other callers that get a smaller size as for preempted readers. Such a short read cancels it.

**Test.** `MountPreemptedStatTest.PreemptedStatAfterARemoteTruncationDiscardsNoLaterStore` lost a synced store in 9 of 10 runs before the fix, and in none of 60 after it.
`KernelFileSizeTest` covers the short read. Beside a writer that does not extend the file, 39 of 31,681 reads had zeros before, and none of 27,005 after.
The report's script had 1 of 1,693, and now none of 1,675.

**Still open.** The wait for another caller ends if that sleeps or has run for 1 ms, and needs a readable descriptor. A local extension does not wait.
`KnownIssuePreemptedStatDiscardsNoStoreAfterALocalExtension` lost the store in 10 of 10 runs, until [a later fix](../../design/stores-to-mappings.md).

**Attempt for appends.** A build held short reads from an append's invalidation until its reply, and invalidated around their pages. Over 2% of the reads still had zeros, against 0.8% without it. A trace
showed full replies whose page was zeroed afterwards: the lowering call waits for the held page, and the append's reply restores the size meanwhile. It was not kept.
Release 0.3.0 has zeros in 66% of those reads.

**The wait of 2 s.** It took 2 of 264,870 extending writes beside continuous truncations. In a trace, the reply to an earlier write still counted as unapplied, so the read counted no attempt as
ignored and made all of them. An earlier reply to the read would only return its zeros sooner, so the wait stays.

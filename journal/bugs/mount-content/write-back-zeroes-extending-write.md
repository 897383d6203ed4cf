# A write-back zeroes an extending write to a dirty mapped page

**Found by** an independent tester (a model). **Still open**; no fix was attempted, for lack of time.

**Symptom.** On Linux 6.18, one process stored to a mapped header and appended records to the same page with `pwrite`. While others released unrelated locks, 307 of 85,425 synced records became zeros.
`syncfs` had the same effect. Linux 6.1 had none of 21,930.

**Cause.** A cached write copies its bytes to the page, and raises the kernel's size only after the reply. A write-back in between zeroes the page beyond that size, presumably since FUSE uses iomap.
Of 126 wrong records, 25 arrived as zeros. The others were zeroed after their request was read, and a later write-back stored that.

| Option, not built | Limit |
|---|---|
| Omit the zeros of such a write's span from write-backs, and drop the page | It misses the records that arrive as zeros. |
| Read those from the caller's buffer | It needs `/proc`, and a call that the daemon can decode. |
| Start the daemon's own write-backs only under the inode lock | The flusher and `sync` remain. |

**Test.** `MountDelayedMessageTest.KnownIssueWriteBackKeepsTheBytesOfAnExtendingWrite` is an expected failure, and is skipped on a kernel without the effect.

# A write-back zeroed an extending write to a dirty mapped page

**Found by** an independent tester (a model). Fixed, except for callers whose buffer the daemon cannot read.

**Symptom.** On Linux 6.18, one process stored to a mapped header and appended records to the same page with `pwrite`. While others released unrelated locks, 307 of 85,425 synced records became zeros.
`syncfs` had the same effect. Linux 6.1 had none of 21,930.

**Cause.** `fuse_perform_write` copies the bytes to the page, unlocks it if it is valid, and raises the kernel's size after its last reply. From Linux 6.17 FUSE writes pages back through iomap,
whose `iomap_writeback_handle_eof` zeroes the page beyond that size. Of 126 wrong records, 25 arrived as zeros. The others were zeroed after their request was read, and a later write-back stored that.

Debian's 7.3.11 still has this code. The development machine's build of 7.3 has a further function, `fuse_iomap_writeback_eof`, and had 0 of 11,634 wrong records without the fix.

**Fix** (`fuse/page_cache/written_padding.h`). It applies to a write into the padding of a page that has been read, while the file has an `O_RDWR` descriptor.

| When the page is zeroed | Remedy |
|---|---|
| Before the daemon reads the request | If the request has a zero in the padding, the daemon compares it with the caller's buffer, and takes the bytes from there. |
| Until the reply | The daemon raises the kernel's size itself. A page that has had a write-back is dropped first, and new reads of it wait for the raise. Any other page is retrieved afterwards, and dropped only if it differs. |
| After the reply | The size is already raised. If the page was not valid, its next read waits until the writer has run. |

Wrong records beside a loop of `sync_file_range`, in QEMU guests, with 8 s per cell:

| Workload | 6.18.15 | 7.2.12 | 7.3.11 |
|---|---|---|---|
| The writer stores, before the fix | 431 of 1,512 | 435 of 1,386 | 483 of 1,302 |
| Another thread stores and a third reads, before the fix | 195 of 672 | 179 of 504 | 209 of 630 |
| The same, first attempt | 4 of 168 | 1 of 168 | 0 of 168 |

The first attempt missed that a reader's `getattr` or `open` raises the size too, while the zeroed page is still there. Such a raise now waits for the write. Linux 6.18 then had 0 of 714 in 50 s.
Six workloads, also with `O_WRONLY` writers and records of 3 MB, had 0 of 1,925 on 7.2.12 and 0 of 2,052 on 7.3.11.

| Option, not built | Why not |
|---|---|
| Raise the size before the copy | Only a `getxattr` of `security.capability` precedes the copy. It has no offset or length, and a larger size would show padding to readers. |
| Drop the page during that `getxattr` | Any thread can map it again before the copy. Each write after a read would also make the next read commit. |
| Always drop the page | The same cost, for programs without a mapping. |
| Omit zeros from write-backs instead of withholding reads | It loses a store of zero to the new bytes. It is used only until a page that differs has been dropped. |

**Tests.** The first three tests of `MountWrittenPaddingTest` fail on Linux 6.18 without the fix. They also zero the page themselves, so they do not depend on the kernel's build.
The earlier expected failure was skipped whenever the content was right, and so could not have announced a fix.

**Regression**, found by another tester within minutes. For an append through `fcntl`, the buffer was read as if the call had begun at the daemon's size. A remote append and a `stat` can raise that after the kernel has chosen its offset.
The buffer's first bytes then replaced real zeros, in 3 of 8,550 records. `AppendKeepsItsZerosBesideARemoteAppend` failed before.
An append must now have one request, every other byte of the request must equal the buffer, and the page must have had a write-back. A file without a mapping therefore gets only the kernel's bytes.
That correction at first also omitted the descriptor's position, and the tester lost bytes of a `write` beyond 1 MiB in 54 of 106 files. `WriteBackBeforeTheRequestKeepsTheBytesOfASplitWrite` shows that. With the position, the tester's program had 0 of 59.

**Cost.** From Linux 6.17, such a write needs two notifications, and a read of `/proc` if it has a zero. After a write-back of that page, the next store reads it again, which commits the buffered writes.
A write whose buffer is a mapping of that page waits 5 s if the page is dropped before the daemon has read the buffer, in 3 of 65 writes of a tester beside `fadvise`.
The daemon's drop also discards a store beyond the old end of the file that precedes the write's reply.

| Microseconds per record of 100 bytes, three runs at a load of 55 | Before, optimized build | After, `dev` build |
|---|---|---|
| `write` | 17, 16, 18 | 18, 12, 23 |
| `write` and a read of it | 145, 156, 117 | 444, 368, 279 |
| A store, `pwrite` and `fsync` | 1,865, 1,286, 912 | 3,268, 2,577, 3,289 |

**Remains.** A request that arrives with zeros equals that of a program that writes zeros, so only the buffer can tell. It is unknown for AIO, io_uring, `splice`, a 32-bit program and a caller that the daemon cannot inspect. So is the start of a cached append of several requests, as beyond 1 MiB.
`KnownIssueWriteBackBeforeTheRequestKeepsAnAsynchronousWrite` is an expected failure.
The last tester found one more case: a store to the write's old bytes during the call fails the comparison with the buffer, so the new bytes stay zeros (27 of 34 files; 16 of 17 before any fix, and 0 of 33 at 184c3373).
Comparing only the bytes from the padding on would probably fix it. That was not tried, because no tester could have checked it before the release. It has no expected failure.

**Attempt for those.** Every writable descriptor bypassed the page cache, by one more condition in `register_handle`. The expected failure then announced a fix.
But a cached read of 4 KiB took 20 us instead of 1.4, and of 21 other tests, one lost a direct read into a mapping and two timed out. Each `mmap` of such a descriptor drops the file's pages. It was not kept.

**Unexplained.** One emulated guest of Linux 6.18 printed nothing for 550 s on 64eb374a, under extending writes, truncations, stores and `sync_file_range`, on a heavily loaded machine. Its dump ended before the stacks of the callers.
Eight further guests did not repeat that, and reading found no unbounded wait. Another guest of that kernel hung with the build before the fix, while a test started its node.

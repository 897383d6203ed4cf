# A mapped store under a lock file reverts another client's record in its page

**Found by** an independent tester (a model), in find 6 of the mount's test. **Still open.**

**Symptom.** Two mounts changed two records of one page, each under its own byte range of `data.lock`, and one through a mapping. Its unlock reverted the other's synced write. No call failed.

**Cause.** [Baselines](../mount-content/048-whole-page-write-back.md) exist only for the pages in which a lock on the same file begins or ends. Other pages are committed whole.

**Attempt.** A lock file can protect any bytes, so every page of a writable file got a baseline while another file had an exclusive lock. Pages from before the lock had to be dropped.
It is the commit "Try baselines for all pages while another file has an exclusive lock", which the next one removes. One node, development builds, three locks in one run:

| | Without | With |
|---|---|---|
| The tester's script | Reverts the record | Passes |
| Two mounts sync `shot010_v001`, `shot250_v007` and `shot010_v002` in turn through mappings, beside an unrelated `flock` | `shot010_v002` | `shot250_v002` |
| Reading a cached `O_RDWR` file of 256 MiB under that lock | 0.12 s | 0.68 to 0.91 s |
| The daemon's anonymous memory meanwhile | 59 MiB | 370 to 603 MiB |

The memory could be limited, but the second row remains. Any program that keeps a lock for its lifetime would make all mappings of its machine lose stores.

**Why no rule is exact.** The mount holds a lock on another file, a client changes a byte, and the page is written back with that byte's cached value. If the program has not stored to the byte, the remote value must stay.
If it has stored the cached value, that must win. The requests are equal, and nothing says which file a lock protects. Equal offsets in both files, or equal process ids, would be guesses.
Only a protocol in which a writer first recalls other mounts' dirty pages removes the ambiguity. It was not built.

**Proof that a fix must block the other writer.** Mount A has the page `..` mapped and dirty, and a lock on another file. Mount B writes `B` to byte 1, and its `fsync` returns.
In the first run A's program then stores `A` to byte 0, so the file must become `AB`. In the second it stores `A.` to both bytes and syncs, so the file must become `A.`.
A store to a dirty, mapped page causes no fault and no request. The page is `A.` in both runs, so the kernel, the daemon and the servers have equal states, and give one result.

The runs differ only if A's page was unmapped before B's `fsync` returned. Only A's daemon can cause that. So B's write must wait for A's daemon, or for the end of A's session, after which A's write-backs are refused.

| Remaining option, not built | Cost |
|---|---|
| That wait, as a recall of pages before each write | The daemon gets no request for `mmap`, so every file that another machine has open with `O_RDWR` needs it. One stopped, suspended or unreachable machine blocks all writers of those files for over a minute. The shards would have to record each such open. Every page needs a baseline, with the memory and time of the attempt above. |
| `EIO` for a write-back whose page another client has changed | It fails the program of the first run, and the three writers of the table, which work now. It needs the same baselines. |
| Refusing shared writable mappings | SQLite's WAL mode and other writers of mappings fail. |

The first is exact, but lets any one client stop the writes of others. So no fix keeps both shared mappings and the independence of clients.

**Tests.** `MountRecordLockTest.KnownIssueStoreUnderALockFileKeepsTheRecordOfAnotherMount` is the first history, and `LockOnAnotherFileHidesNoStore` the second.

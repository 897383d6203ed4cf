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

**Tests.** `MountRecordLockTest.KnownIssueStoreUnderALockFileKeepsTheRecordOfAnotherMount` is the first history, and `LockOnAnotherFileHidesNoStore` the second.

# Each unlock opens and syncs every cached `O_RDWR` file of its mount

**Found by** an independent tester (a model), in find 5 of the studio's workloads. **Still open.**

**Symptom.** The tester's SQLite transaction took 618 to 1,596 ms beside 2,000 files that had only been read, and 28 to 40 ms on another mount.

**Cause.** A release must commit the stores to all mappings. Neither `mmap` nor a store to a cached page sends a request, so the mount asks the kernel about each file.

| Option, not built | Why not |
|---|---|
| One `syncfs`, which visits only dirty files | Recent kernels do not wait for a FUSE file system in it (`SB_I_NO_DATA_INTEGRITY`) |
| Drop the pages of idle files, which then cannot be dirty | It loses [direct I/O into a mapping](../mount-content/pinned-pages-dropped.md) without any remote change |
| Keep a descriptor of each file | It breaks leases, keeps the mount busy, and still costs one call per file |
| Skip the collection while debugfs shows no dirty inode of the mount | Not examined. It needs root and debugfs |

**Test.** `MountLockFileTest.KnownIssueUnlockOpensNoUnchangedFile`.

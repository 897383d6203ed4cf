# `rename`, `link` and seeks broke a write lease

**Found by** the second retest of file data on mounts.

**Symptom.** The holder of an `F_SETLEASE` write lease got its signal although no program had opened the file.

**Cause.** The daemon opens the file to [write its pages back](../mount-content/pinned-pages-dropped.md), and `sync_file_range` accepts no `O_PATH` descriptor.

**Fix.** A write lease needs the file's only descriptor. For such a file the daemon first reads `/proc/locks`, and uses an invalidation if that shows a lease.

**Test.** `MountOpenFilesTest.CallsThatCommitStoresKeepAWriteLease` fails at dadb3ca on Linux 6.1 and 7.3.

**Cost.** After a pause of 0.1 s, a read of `/proc/locks` takes about 25 ms, and otherwise 0.3 ms. Lock calls, `rename`, `link` and seeks for holes pay that for a cached file
whose only readable descriptor has `O_RDWR`. In a Linux 6.1 guest, an isolated SQLite query took 55 ms, and 109 ms beside 10,000 locks of other file systems.

**Limit.** `/proc/locks` omits a holder outside the daemon's PID namespace, and a lease that is set during the call.

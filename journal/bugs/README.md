# Bugs

One file per bug: its symptom, cause, attempts, fix and test. A number in a name is that of the review of release 0.3.0.
[The known issues](../../README.md#known-issues) lists those that are open.

- [Bugs of access control](access/README.md)
- [Bugs of chunks, disks and rebuilds](chunks/README.md)
- [Bugs of consensus and membership](cluster/README.md)
- [Bugs of file content on mounts](mount-content/README.md)
- [Bugs of the mount's daemon](mount-daemon/README.md)
- [Bugs of locks on mounts](mount-locks/README.md)
- [Bugs of names on mounts](mount-names/README.md)
- [Bugs of NFS](nfs/README.md)
- [Bugs of `recover` and `fsck`](recovery/README.md)
- [Bugs of snapshots](snapshots/README.md)
- [Bugs of full disks](space/README.md)
- [Bugs of tests](tests/README.md)

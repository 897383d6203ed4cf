# File handles gave `ESTALE` for existing files

**Symptom.** Once the kernel had evicted an inode, `open_by_handle_at` failed. A server that re-exports the mount depends on that call.

**Cause.** Node ids came from a counter, and the mount did not offer `FUSE_EXPORT_SUPPORT`.

| Option | Verdict |
|---|---|
| Refuse handles with `FUSE_NO_EXPORT_SUPPORT` | Older kernels lack it, and the daemon opens its own nodes by handle. |
| Keep each node for which a handle exists | `name_to_handle_at` of a descriptor sends no request, and the memory has no bound. |
| An inode number and a counter in the node id | An old handle would give the file a second node, with its own page cache. |
| The inode number as the node id | Chosen. |

**Fix.** The generation comes from the cluster's id, so a handle outlasts its mount but not its cluster. For a directory, the daemon first walks its
path, so the node table has a location for it. An id can now return after the kernel has forgotten it. Background tasks that keep a version or a
counter of a node therefore hold a `NodePin`, which equals a late `FORGET`.

**Still open.** In an export below `/`, the servers need the inode's capability, and the kernel sends only the 64 bits of the node id. Accepting an
inode number without it would let a client guess inodes. In a snapshot, the id has no room for the epoch, or for the path of a directory.

**Test.** `FileHandleTest`. No re-export by an NFS server was run.

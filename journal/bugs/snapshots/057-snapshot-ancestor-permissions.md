# `.snapshot` exposed a file that the reader could never reach

**Found by** the independent test of suspects, find 13. A user deleted a file below a home of mode 0700, and moved the empty directory to a shared one.
Another user read the file through that directory's `.snapshot`.

**Cause.** The gateway read the ancestors that the directory had in the snapshot only to find the export's root.

**Fix.** The same walk checks the caller's search permission on each ancestor up to the export's root, on every mount and over NFS. A lookup fails with `EACCES`.
A listing omits the snapshot, because an NFS listing can return handles.

**Test.** `SnapshotAdministrationTest.MovedDirectoryRequiresSearchAccessToItsFormerAncestors`, which failed without the fix.

**Cost.** For users other than root, a lookup of `.snapshot/NAME` takes one read per ancestor, and needs the shards of those ancestors.

**Remains (by reading).** An NFS client that caches lookups, unlike the documented `lookupcache=none`, can reuse a permitted user's lookup for another user.

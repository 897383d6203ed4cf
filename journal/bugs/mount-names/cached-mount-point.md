# A cached directory that became a mount point kept its old name

**Found** by an independent tester (a model). After a remote rename had returned, both names of the directory could be listed.

**Cause.** The mount confirms the old name of a directory in use, and fails the getattr that follows. A walk into a mount point sends none, so the mount marks each directory that a `mount` call looks up. With a cached name, that call sends no lookup.

**Fix.** For a directory that has been cached, `may_be_mount_point` searches the caller's mount table for its name. A match, or an unreadable table, gives the plain `ENOENT`.
Marking every cached directory instead would detach the mounts below each of them at a lookup of its old name.

**Test.** `test_rename_of_a_directory_that_became_a_mount_point_while_it_was_cached`. The tester's script shows 0 stale rounds of 5.

**Cost.** One read of the mount table for such a lookup, and one more lookup of the parent while a formerly cached name has no lease.

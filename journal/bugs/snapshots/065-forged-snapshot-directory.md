# A user renamed a directory over `.snapshot`

**Found by** the independent test of snapshots, find 8. `mv -T new .snapshot` succeeded, and `.snapshot/NAME/file` then had that user's content.

**Cause.** `.snapshot` existed only for lookups. A shard saw a free name.

**Fix.** While the cluster has a snapshot, `check_insertion` refuses the name with `EEXIST`, for creates, links and renames. Root may still add it, which is how a real
entry of that name is restored. The shard decides, so the refusal is in the request record.

**Test.** `SnapshotAdministrationTest.OnlyRootCanHideTheSnapshotsOfADirectory`, which failed without the fix.

**Remains.** An entry that was added while there was no snapshot still hides the snapshots of its directory, as documented.

**Later: before the first snapshot.** The independent test of access control (K57) created such an entry in a sticky directory, and its owner read an imitation. Only root may now add the name at any time.
Without a snapshot the error is `EPERM`, because a lookup finds nothing. `UserCannotImitateTheSnapshotsBeforeTheFirstOne` failed without the fix. A user can no longer copy a tree with such a name.
Entries that earlier releases accepted remain: preferring the snapshots to them would make stored files unreachable.

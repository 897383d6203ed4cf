# Bugs of snapshots

**Invariants.** A snapshot's name, handles and content never pass to another. A backup omits nothing without an error.

**Rejected.** [Omitting an empty `.snapshot`](125-inexact-backup.md) let NFS clients cache the miss.

- [An open snapshot file got open unlinked files reclaimed](005-snapshot-tag-hides-held-inode.md)
- [A deleted snapshot ended a listing without an error](015-deleted-snapshot-listing.md)
- [A schedule created a deleted snapshot again, with later content](045-schedule-recreates-snapshot.md)
- [`.snapshot` exposed a file that the reader could never reach](057-snapshot-ancestor-permissions.md)
- [A user renamed a directory over `.snapshot`](065-forged-snapshot-directory.md)
- [One hung disk blocked the snapshot transfers to healthy nodes](078-hung-snapshot-recipient.md)
- [A descriptor in a deleted snapshot read another snapshot's bytes](123-reused-snapshot-tag.md)
- [The documented backup was not an exact copy](125-inexact-backup.md)
- [`snapshot list` understated what a snapshot holds](132-understated-held-bytes.md)
- [A backup of a snapshot from between `recover` and the repair omitted new files](backup-below-wrong-parent.md)
- [The backup deleted a moved directory before sending it again](backup-deletes-before-sending.md)
- [An exported snapshot could not be mounted over NFS](exported-snapshot-is-stale.md)
- [A lengthened schedule created an expired snapshot again](lengthened-schedule-reuses-name.md)
- [At 1,024 snapshots a schedule stopped](schedule-stops-at-limit.md)
- [Other commands starved `snapshot create`](snapshot-creation-starves.md)
- [`snapshot diff` timed out on a directory that was filled later](snapshot-diff-times-out.md)
- [A snapshot keeps a file that was removed just before it (open)](snapshot-holds-removed-file.md)
- [A backup omitted a change below a surplus name](backup-below-surplus-name.md)
- [A killed `snapshot diff --removed` made the backup delete unchanged directories](killed-diff-deletes-subtree.md)
- [The repetition of a killed backup left temporary files in the copy](repeated-backup-keeps-temporary-file.md)
- [`undelete` gave a path to an older directory instead of its last file](undelete-prefers-older-directory.md)
- [Moves on slow disks prevented every snapshot](moves-starve-snapshots.md)
- [One listing in a snapshot scanned the directory's whole history in one step](listing-scans-whole-history.md)
- [A new snapshot was stale through a node with an older map](new-snapshot-is-stale.md)

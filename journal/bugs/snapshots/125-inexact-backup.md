# The documented backup was not an exact copy

**Found by** the independent tests of snapshots, find 8, and of NFS, find 18.

| How it showed | Cause | Fix |
|---|---|---|
| Hard links became separate files, and holes were filled | `rsync` lacked `-H` and `-S` | The documented commands have them |
| The same for a link in a moved directory | The diff printed only the moved link | It prints all links of each printed file |
| The root kept its old mode | The diff printed only entries | It prints `./`. `rsync` then copies the root's files, so they and their links are printed too. |
| `listxattr` of `.snapshot` gave `ESTALE` | The gateway asked a shard, which has no such inode | The gateway answers with no attributes |
| A failed diff could exit with 0 (by reading) | No `pipefail`, and no check of the last write to standard output | Both are added |
| A replaced FIFO would stay linked to the old one (by reading) | `rsync` keeps an equal special file | `--removed` prints every replaced entry that was not a regular file |

**Test.** `SnapshotBackupTest.CopyHasTheHardLinksHolesAndAttributes`. It failed without the changes of the diff, although it had the new `rsync` options.
`SnapshotAdministrationTest.SnapshotDirectoryHasNoExtendedAttributes` failed without its fix too.

**Cost.** The files directly in the root are copied whenever the root changes. A moved directory with a link to a file outside it makes the diff list the whole tree.

**A real entry `.snapshot`.** `cp -a` failed with "File exists", because the kernel found the virtual directory before it sent `mkdir`. A mount now hides an empty virtual directory from a call that creates
its name. `SnapshotBackupTest.RestoreIncludesRealEntriesWithTheReservedName` failed without that, and the report's case passes. A caller that the daemon cannot inspect still gets `EEXIST`.

A first fix omitted the empty directory for every client. A retest showed that NFS clients then cached the miss beyond the next snapshot, so it was undone.

The copy needs root, because [others could forge snapshots](065-forged-snapshot-directory.md). It still fails if a snapshot is created between the two `mkdir` calls.

The report's script has the former `rsync -aX`. With the documented options, it shows the other bugs in 0.3.0 and passes now.

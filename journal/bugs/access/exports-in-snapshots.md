# The exports inside a snapshot did not apply over NFS

**Found by** the independent tests of access control (finds 3 and 7) and of NFS (find 10).

| Symptom | Cause |
|---|---|
| After `export add` of an inner directory, root read private files through a working directory in a snapshot. | A snapshot's file was judged only by the export in its handle. |
| The rules of an exported snapshot were ignored beside an export of the live directory. | `make_child_file` and the ancestor search compared only live inodes. |
| Such a snapshot gave `EACCES` to everybody. | `check_snapshot_path` never found a root with a tag. |

**Fix.** A snapshot's file is judged by its links in that snapshot, with the code of live files. The three comparisons try the tagged inode first. A client with one export needs no search.

**Options.** Giving a child the root of the directory's present export would not affect earlier handles. Storing the directory in the handle would give a hard link two handles with one open state.

**Tests.** The four `NfsSnapshotExport` tests failed without the fix, with both handle versions.

**Cost** (counted, not measured). For a client with several exports, `ACCESS` and `OPEN` by handle in a snapshot take two more round trips, and a directory of an exported snapshot one. Reads of an open file take none.

**Remains.** In a snapshot from before feature version 4, a file whose links were not recorded keeps the export of its handle.

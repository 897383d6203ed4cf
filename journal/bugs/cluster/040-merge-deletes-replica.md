# The merge procedure deleted an intact replica first

- **Found by:** the independent test of the operator's tools, find 5.
- **Symptom:** A reboot during the merge stopped half of the shards for ever, although no disk was lost.
- **Cause:** The machine's first node started on an empty data directory as a new voter, and deleted its former log and rows at once.
- **Fix:** A node with an empty data directory looks for its former one among its data disks, and copies the log and the rows before it starts (`import_former_replicas`). It stays the same voter. The manifest is written last, and the file `import` marks an unfinished copy. A former log that was not copied is never deleted.
- **Tests:** The three cases of `ReplicaImportTest`, which failed without the fix. `VoterReplacementTest` now attaches the former directory late, so that it still replaces a voter.
- **Cost and limits:** The node is down while it copies its metadata. If the former directory is not mounted at the first start, the node starts as after a disk loss. A slow one is [awaited](merge-skips-slow-directory.md).

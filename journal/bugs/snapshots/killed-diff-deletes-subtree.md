# A killed `snapshot diff --removed` made the backup delete unchanged directories

**Found by** an independent tester (a model) of the operator's tools, in 3 of 3 runs.

**Symptom.** The command was killed while it was blocked on its pipe. The script ran `rm -rf ./show`, and its repetition exited with 0 without `show/finals`.

**Cause.** stdio writes 4,096 bytes at a time, so the output ended inside a path. `xargs -0` passes an unterminated last record on, and a prefix can name an ancestor.

**Fix.** `RecordWriter` writes whole records, at most `PIPE_BUF` bytes per call, which a pipe takes atomically. That protects the scripts of earlier releases.
A longer removed path is refused unless the output is a regular file; `rm` could not remove it either. The documented script now writes both lists to files.
No format makes every prefix harmless, because `rm` accepts an ancestor under every spelling of its path.

**Tests.** `SnapshotBackupTest.KilledDiffLeavesOnlyWholePathsInAPipe` and `RemovedPathAboveTheAtomicSizeOfAPipeNeedsAFile` fail without the fix.
The tester's script passes with the present backup script and with that of f4194b65.

**Cost.** None measured. A program between the command and `xargs`, such as `ssh`, can still truncate a record.

# The procedure for lost file data did not finish

**Found by** the independent test of bd960eb, the attempt to [examine the blocks of a last copy](fsck-misjudges-last-copy.md). No release had it.

**Symptom.** After two nodes were removed with `--accept-data-loss`, the cluster stayed degraded and no node was safe to stop, in 2 of 2 runs.

**Cause**, from reading. A rebuild needs the whole chunk. `fsck` called a last copy with an unreferenced corrupt block `degraded_chunk`, and the runbook deletes only files with an `unreadable_chunk`.

**Fix.** The commit was undone.

**Test.** The report's script passes without that commit.

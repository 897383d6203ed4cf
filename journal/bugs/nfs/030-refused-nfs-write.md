# A refused NFS WRITE was applied later

**Found by** the independent test of suspected bugs, find 4.

**Cause.** NFS4ERR_ROFS left no request record, so a copy at a partitioned node could still run. A removed export had the same fault in PUTFH and in the RPC layer.

**Fix.** The shard of the mutation records the refusal. PUTFH of a handle without an export defers its error to a later mutation; reads in between still fail.

**Tests.** `NfsRecordedOutcome.LateCopyOfARefusedWriteDoesNotApply` and `AppliedChangesSucceedAgainAfterTheirExportHasChanged` failed without the fix. The script passes.

**Cost.** One commit per refusal.

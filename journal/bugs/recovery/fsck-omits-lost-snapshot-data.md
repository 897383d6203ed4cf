# `fsck` called lost snapshot data degraded

**Found by** the independent test of bd960eb, the attempt to [examine the blocks of a last copy](fsck-misjudges-last-copy.md).

**Symptom.** A last copy was corrupt in a block that only a snapshot referenced. If the chunk left the live file during `fsck`, the only finding was `degraded_chunk`, in 2 of 2 runs.

**Cause.** The findings for the live file and for the snapshot then had equal descriptions, and `Context::add_finding` dropped the second as a duplicate.

**Fix.** That commit was undone. By reading, several corrupt copies can give the same two findings, so a duplicate must now also have the same kind.

**Test.** `HandoverTest.FsckKeepsFindingsThatDifferOnlyInTheirKind` failed without the second change.

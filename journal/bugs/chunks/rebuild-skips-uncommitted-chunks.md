# Rebuilds skipped uncommitted chunks

**Found by** the independent test of the operator's tools.

**Symptom.** A mount's daemon was paused for 19 s during writes, while three nearly empty disks were replaced in turn. `fsync` then succeeded for files without any copy (2 of 2 runs).

**Cause.** `GroupComparison::compare_page` skipped a chunk whose verdict is `kUndecided`, and a commit checks only the receipt and its write epoch.

**Fix.** Until a disk has compared a group with every holder since it started or joined, it copies such chunks too, and is incomplete without them.
Doing so always would let writes in progress keep a member incomplete.

**Test.** `UncommittedChunkTest.SurvivesTheReplacementOfEveryDisk` failed without the fix. Both scripts of the report pass (one run each).

**Cost.** That comparison can copy abandoned chunks and writes in progress; not measured.

**Remains** (by reading). A member that misses an upload without restarting gets it only after the commit.

# Rebuilds skip uncommitted chunks (open)

**Found by** the independent test of the operator's tools.

**Symptom.** A mount's daemon was paused for 19 s during writes, while three nearly empty disks were replaced in turn. `fsync` then succeeded for files without any copy (2 of 2 runs).

**Cause.** `GroupComparison::compare_page` skips a chunk whose verdict is `kUndecided`, and a commit checks only the receipt and its write epoch.

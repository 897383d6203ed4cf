# The fault `corrupt_fragments` failed on a missing segment

**Found by** repeated runs of `promises_hold_with_stripes` on a loaded machine.

**Symptom.** `shred` found no file for a listed segment, and the script exited.

**Cause.** The script lists the segments before a restart and overwrites them after it. A node can compact and remove one in between.

**Fix.** The script opens every listed segment before it overwrites any, and repeats the restart and the listing if one is missing.

**Test.** No test forces the compaction. `overwrite_files` was tried by hand with a missing path.

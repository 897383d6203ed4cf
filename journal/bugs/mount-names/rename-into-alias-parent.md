# A repeated rename moved a directory below an alias

**Found by** the independent test of [the fix for renames onto itself](repeated-self-rename-is-stale.md). No release had it.

**Symptom.** On a mount without root, a rename into a replaced directory below a moved one detached the mounts inside the renamed directory, in 10 of 10 rounds.
A working directory in it no longer followed moves.

**Cause.** The fix gave an alias unless the stack showed a path walk. An unreadable stack shows none, so the destination's parent became an alias.

**Fix.** The alias requires a stack that shows a lookup outside the path walk.

**Test.** `UnreadableStackTest.RepeatedRenameIntoAReplacedParentKeepsInnerMounts` failed 15 of 15 runs before the fix, and none of 20 after it. Both of the report's scripts pass.

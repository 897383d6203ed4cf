# Other commands starved `snapshot create`

**Found by** the independent retest of the core. The [ids of commands](../cluster/037-command-runs-twice.md) had caused it.

**Symptom.** Beside four scripts that deleted snapshots, a creation failed because "concurrent commands overtook it".

**Cause.** The id was checked again at the creation's last commit, and a later command had always succeeded during the barrier.

**Fix.** It is checked only at the start. Creations run one at a time, so no other can create the name, and no deletion can find it, before this one ends.

**Test.** `LateCommandTest.StreamOfCommandsDoesNotStarveACreation` failed before the fix.

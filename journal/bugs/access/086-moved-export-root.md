# One `stat` made a mount loop for ever

**Found by** the independent test of access control, find 6.

**Symptom.** The daemon used a whole core after its export's root was moved below a former subdirectory.

**Cause.** The root node got a former location, and its relocation queued itself without suspending.

**Fix.** A lookup that finds the root gets an alias, and the root node never has a location.

**Test.** `MountExportTest.RootThatIsMovedBelowAFormerChildStaysUsable` failed before the fix. The servers now refuse that lookup, because the
child has left the export, so only a node of an older release reaches the alias.

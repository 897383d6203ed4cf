# One `stat` made a mount loop for ever

**Found by** the independent test of access control, find 6.

**Symptom.** The daemon used a whole core after its export's root was moved below a former subdirectory.

**Cause.** The root node got a former location, and its relocation queued itself without suspending.

**Fix.** A lookup that finds the root gets an alias, and the root node never has a location.

**Test.** `MountExportTest.RootThatIsMovedBelowAFormerChildCanBeLookedUp` failed before the fix.

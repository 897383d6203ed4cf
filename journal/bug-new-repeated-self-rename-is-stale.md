# A rename of a moved directory onto itself gave ESTALE

**Found by** `ReplacedDirectoryTest.RenameOntoItselfIsNeverStale`, which failed in CI, and then in 4 of 120 runs on a loaded machine.

**Symptom.** `rename("p/x", "p/x")` returned `ESTALE` while another client moved and exchanged directories at that path.

**Cause.** The kernel repeats a call once. The lookup of a moved directory used that repetition. The repeated rename must then find
an alias as its destination, but the mount recognized a destination only by a name that differed from the source's.
If the directory was replaced between the two lookups of one name, the rename needed a second repetition. All six traced failures had this sequence.

**Fix.** In a repeated rename or `rmdir`, each lookup that directly follows another gets an alias, unless it is a step of the path walk.

**Test.** `MountDelayedMessageTest.RepeatedRenameOntoItselfIsNotStale` replaces the directory before each reply to a lookup.
It failed 12 of 12 runs before the fix and none of 60 after it. With five times its calls, the first test failed 6 of 72 runs before and none of 200 after.

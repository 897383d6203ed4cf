# A rename of a moved directory onto itself gave ESTALE

**Found by** `ReplacedDirectoryTest.RenameOntoItselfIsNeverStale`, which failed in CI, and then in 4 of 120 runs on a loaded machine.

**Symptom.** `rename("p/x", "p/x")` returned `ESTALE` while another client moved and exchanged directories at that path.

**Cause.** The kernel repeats a call once. The lookup of a moved directory used that repetition. The repeated rename must then find
an alias as its destination, but the mount recognized a destination only by a name that differed from the source's.
If the directory was replaced between the two lookups of one name, the rename needed a second repetition. All six traced failures had this sequence.

**Fix.** In a repeated rename or `rmdir`, a lookup that directly follows one of the same name gets an alias, if the caller's kernel stack shows that it is no step of the path walk.

**Test.** `MountDelayedMessageTest.RepeatedRenameOntoItselfIsNotStale` replaces the directory before each reply to a lookup.
It failed 12 of 12 runs before the fix and none of 60 after it. With five times its calls, the first test failed 6 of 72 runs before and none of 200 after.

**Still open** for a daemon that cannot read stacks: `UnreadableStackTest.KnownIssueRepeatedRenameOntoItselfIsNotStale`.
The attempt to give it an alias too [detached mounts](rename-into-alias-parent.md).

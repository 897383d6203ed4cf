# A rename between two links of one file was refused

**Found by** an independent tester (a model), in find 6 of the test of histories.

**Symptom.** It gave `EACCES` in an unwritable directory and `EPERM` in a sticky one. POSIX requires a success without an effect.

**Cause.** The mount skipped the destination's lookup, or answered it with an alias, so that the servers decide between two equal renames. The kernel then checked the right to remove the source.

**Fix.** The destination is looked up if the source has several links. If it is the same file, the mount reads the source again. Each rename advances the file's change counter,
so three equal counters show that both names existed together, and the reply carries the file's node. Comparing only the inode would accept a rename there and back.

**Tests.** `MountSemanticsTest.RenameBetweenTwoLinksNeedsNoRightToRemoveEither` failed without the fix. The tester's script passes.

**Cost.** One more lookup for a rename of a file with several links.

**Remains.** The refusal, if the file changes during the call or the kernel takes the source from its cache.

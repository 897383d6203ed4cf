# A repeated import gave a private copy the permissions of a mount point

**Found by** an independent tester (a model). A file system below the source was not mounted during a repetition. The copy kept its files, but changed from 0700 of its owner
to the mount point's 0755, and another user read them. Without `--delete`, the exit code was 0.

**Cause.** The guard against an empty source protected only the deletion, which follows the copy of the attributes.

**Fix.** The copy is listed first. If the source is empty and the copy is not, the import reports that in every mode, and changes nothing of that directory.

**Test.** `CopyOfAnUnmountedDirectoryKeepsItsPermissions` failed before the fix. The tester's script passes.

# Pollers of a moved directory's old path detached its submounts

**Found by** the independent retest of the mount's names, find 6.

**Symptom.** 12 of 60 remote moves detached a tmpfs inside the directory.

**Cause.** The fix of bug 127 gave up once the node table had the new location, although the lookup still held the dentry. The new test showed a second
cause: the mount read the stack of `mount` before that thread slept, and so took an intermediate directory for a mount point.

**Fix.** A revalidation of the previous name gets the node without a change of the node table, and the following getattr fails. A lookup reads a stack
only after its thread sleeps.

**Test.** `MovedDirectoryTest.PollersOfTheOldPathKeepTheMountsInsideAMovedDirectory` failed at its first move before the fix, and in 6 of 24 runs with
only the first part. The script passes.

**Still open.** A daemon without root reads no stacks, so it cannot recognize a revalidation. The exceptions of bug 127 remain.

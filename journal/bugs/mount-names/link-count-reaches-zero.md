# `link` of an existing file returned `ENOENT`

**Found by** a random test of concurrent calls on two mounts.

**Symptom.** Beside readers and writers of a file, 219 of 1,281 pairs of `link` and `unlink` failed with the previous release.

**Cause.** A getattr gave the kernel the new link count before it decremented its own for the `unlink`. Writes made it ignore later replies, and
`vfs_link` refuses a count of 0.

**Fix.** The kernel is made to ignore the attributes of an open file until its `unlink`, or a rename over it, has released the inode lock. The same
load then had no failure in 1,253 pairs.

**Test.** `MountSizeOrderTest.UnlinkBesideReadersLeavesTheKernelWithTheRemainingLink` failed before the fix.

**Cost.** One notification per removal of an open file.

**Still open.** On [kernels that omit that lock](../mount-content/024-setattr-lowers-size.md).

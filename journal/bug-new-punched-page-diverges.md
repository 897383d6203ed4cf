# Two mounts disagreed after a store during a hole punch

**Found by** the independent retest of 6f2739c, which had introduced it.

**Symptom.** The mount that had punched the hole read a zero, and others the stored byte, also after a new open or lock.

**Cause.** The kernel zeroes a part of a page after the reply, when the store can have been written back. Opens no longer dropped the pages after the mount's own changes.

**Fix.** After such a punch of a file that can be mapped for writing, the next open or lock drops the pages.

**Test.** `MountDelayedMessageTest.MountsAgreeAfterAStoreDuringAHolePunch` failed before the fix.

**Cost.** That open or lock loses [direct I/O into a mapping](bug-new-pinned-pages-dropped.md).

**Limit.** An open between the reply and the kernel's zeroing drops the pages too early.

# Two mounts disagreed after a store during a hole punch

**Found by** the independent retest of 6f2739c, which had introduced it.

**Symptom.** The mount that had punched the hole read a zero, and others the stored byte, also after a new open or lock.

**Cause.** The kernel zeroes a part of a page after the reply, when the store can have been written back. Opens no longer dropped the pages after the mount's own changes.

**Fix.** After such a punch, each open or lock drops the pages, up to the first one after the kernel has applied the reply.

**Test.** `MountHolePunchTest.MountsAgreeAfterAStoreDuringAHolePunch` failed before the fix. With an open before the zeroing it also fails at 4db9d9f, which drops the pages only once.
In the report's script on Linux 7.3, the mounts differed after 14 of 12,997 rounds at 8e0ee5c, and after none of 45,238 at 4db9d9f.

**Cost.** Such an open or lock loses [direct I/O into a mapping](pinned-pages-dropped.md).

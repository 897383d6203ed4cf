# Two mounts held one exclusive `flock` or OFD lock

**Found by** the independent test of mounts, find 2; the independent test of the namespace, find 5; and the independent check of histories, find 2.

**Symptom.** After open, lock, read, close, open and lock, another mount got the lock too.

**Cause.** The lock owner is a hash of the address of the kernel's `struct file`, which the next open reuses. Read-ahead delayed the first RELEASE,
which then unlocked the whole owner.

**Fix.** `InodeLocks` records through which open file each range was last locked, and a release unlocks only the ranges of its file.

**Test.** `OpenFileTest.LateCloseKeepsTheLocksOfANewerFileWithTheSameOwner` forces the late release. It failed before the fix. The reports' scripts
pass.

# The search for an expired lock's holders missed some of them

**Found by** independent testers (models): finds 3 and 4 of the mount's test, and find 4 of the histories.

**Symptom.** An expired holder overwrote its successor's synced data: through a mapping that it had inherited without a descriptor, through a process that wrote for it,
and at commit f4194b65 also while another of its threads polled for the lock.

**Cause.** The mount inferred from `/proc` which processes relied on the lock. Neither ancestry nor descriptors show that.

**Fix.** The search is deleted, and [the whole mount is fenced](../../design/mount-fence.md).

**Tests.** `MountLostLockTest.ExpiryFencesAnInheritedMapping`, `ExpiryFencesADelegatedWrite`, which was an expected failure, and `LostLockFailsTheLockRequestsOfOnlyItsOwnMount`.

**Cost.** One idle holder stops all saves on its mount until it closes the file.

# Setuid survived an unprivileged write

**Found by** the independent test of access control, find 13.

**Symptom.** A user's write or `fallocate` through root's descriptor left mode 6755, as did `chown(-1, -1)`.

**Cause.** Writes had the opener's credentials. That `chown` is a setattr without a field.

**Fix.** Writes and allocations have their caller's user id. A setattr without a field, by the owner or root, on a file with those bits sets the owner
again.

**Test.** `MountLostWriteTest.ChangeByAUserThroughADescriptorOfRootClearsSetuid` failed before the fix. The report's script passes.

**Still open.** Root's `chown(-1, -1)` of such a file can undo another client's simultaneous `chown`. A user's store to a mapping clears the bits,
unlike on ext4. [A later fix](../nfs/empty-chown.md) removed the first.

# The writer of a read-only file loses its data in an expiry

**Found by** an independent tester (a model) of the NFS front end, find 5.

**Symptom.** A machine expired while a user wrote a file of mode 0444, as `cp` and `git` create them. `fsync` gave `EIO`, and the file was empty.

**Cause.** A reclaim checked the mode as a new open does, and Linux fails the descriptors after `NFS4ERR_ACCESS`.

**Fix.** The row of the reclaim table proves that the machine had the file open for writing, so only the export is checked for that. The file's owner may also reclaim reading.

**Test.** `NfsReclaim.ModeOfAnOpenFileDoesNotPreventItsReclaim` fails without the fix.

**Cost.** For seven days after an expiry, a modified client can regain the write access that it had then, despite a `chmod`. Keeping the file open always allowed the same.

**Remains.** No row records reading, so another user's open for reading fails if the mode no longer allows it.

# A POSIX lock that a close had released still hid a store

**Found by** an independent tester (a model), in find 9 of the mount's test.

**Symptom.** A child locked part of a page through an inherited descriptor, and exited. The parent then stored a byte's cached value over another client's change. `msync` succeeded without committing it.

**Cause.** Only an unlock or the release of the open file freed the page's baseline. A close releases POSIX locks too, and no release follows while another descriptor shares the open file.

**Fix.** `release_locks_for_close` frees the baselines.

**Test.** `MountLockFileTest.PosixLockThatACloseHasReleasedHidesNoStore`.

# Each grant started threads for every changed open file

**Found by** an independent tester (a model), in a review of the mount.

**Symptom.** Eight lock calls beside 200 files that another mount had extended gave the daemon 3,200 threads. With 3,000 files it used up the machine's process ids.

**Cause.** Every grant refreshed all files at once, and each size lookup needs its own threads.

**Fix.** A mount runs 16 such refreshes at a time. A grant that has waited finds most files refreshed by the previous one.

**Test.** `MountLockFileTest.GrantsStartNoThreadPerChangedFile`.

# Every lock call recalled the cached attributes of its directory

**Found by** an independent test at the system's limits.

**Symptom.** A lock and unlock took 82 ms and 4,017 requests beside 4,000 read-only open files of the same directory, against 1.0 ms and 5 beside two.

**Cause.** A lock is a change of its inode, so it recalled the content key, which all files of a directory share. No client kept a lease there, so each grant refreshed every open file.
Readers that take shared locks, as HDF5 does, also emptied the other clients' caches of that directory.

**Fix.** A lock changes nothing that a client caches, and recalls nothing. The changes that are made under it recall as before.

**Test.** `LeaseTest.LockRecallsNothing` failed without the fix.
The tester's script then counted 2 requests beside 4,000 files, as beside two.

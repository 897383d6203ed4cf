# A removed name stayed in the kernel for 60 s

**Found by** the independent test of mounts, find 1.

**Symptom.** A frame that was created, written and synced under that name went into the deleted inode.

**Cause.** The mount took 1 ms of a caller's CPU time as proof that it had applied a reply. The kernel drops a resized file's pages first, and so
stored the name's timeout after its expiry.

**Fix.** No reply has an entry or attribute timeout. The two kernel caches, their barrier, the assumed rename source and the reuse of permissions
within a call are deleted.

**Test.** `MountNameCacheTest.NameThatIsRemovedDuringASlowLookupIsCreatedAgain` and `KernelCachesNoNameOrAttributes` failed before the fix.
`WarmStatSendsNoRequestToTheServers` checks the leased cache, which remains.

**Cost.** Two FUSE requests per path component; the design review measured a warm `stat` as nine times slower. A publish is four requests to the
servers instead of three, and a directory without a lease costs a walk one more.

# A read after a discarded store blocked the whole mount

**Found by** the independent retest of 6f2739c, which had introduced it.

**Symptom.** After an expiry, a new descriptor whose store had failed read the file. The daemon then answered nothing.

**Cause.** The read [returned the recorded loss](old-content-after-failed-write.md), `kSessionExpired`. The mount repeats a read after that error, here without ever suspending.

**Fix.** It repeats the read only if the descriptor's session has ended.

**Test.** `MountExpiredHolderTest.ReadInTheNextSessionReturnsTheErrorOfADiscardedStore` blocked before the fix. The report's script passes.

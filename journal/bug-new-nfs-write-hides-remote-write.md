# After its own write, an NFS client kept pages that another client had overwritten

**Found by** the second independent test of clients, find 5.

**Cause.** `nfs_post_op_update_inode_force_wcc_locked` attributes the whole difference of the change counter after a WRITE to that WRITE.

**Fix.** The GETATTR after WRITE, ALLOCATE and DEALLOCATE omits the counter, unless it asks for the type too, which Linux does not. The client then finds a change at its next GETATTR.

**Test.** `NfsOpen.AttributesAfterAChangeOfContentOmitTheChangeCounter` failed without the fix.

**Cost.** A client reads a file from the server again after it has written and closed it, and sends more GETATTRs while it writes.

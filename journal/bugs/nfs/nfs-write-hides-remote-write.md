# After its own write, an NFS client kept pages that another client had overwritten

**Found by** the second independent test of clients, find 5.

**Cause.** `nfs_post_op_update_inode_force_wcc_locked` attributes the whole difference of the change counter after a WRITE to that WRITE.

**Fix.** From feature version 3, the change attribute is twice the counter. The GETATTR after WRITE, ALLOCATE and DEALLOCATE returns one more, unless it asks for the type too, which Linux does not.
The client then finds a change at its next GETATTR.

**The first fix lost data.** It omitted the attribute, so Linux took a delayed reply from before the WRITE for a newer one (`nfs_inode_attrs_cmp`), and lowered the size. A later independent test of clients found that
a single appender lost 1 to 5% of its records beside readers. Declaring the attribute as unordered would not reach the mounts that predate an upgrade.

**So did the second,** which returned one less. Its independent retest lost up to 2% of the records of a writer that alternated buffered and direct writes.
With one more, no reply can seem newer that would not with the true value. Also declaring the attribute as unordered [lost other data](nfs-open-keeps-old-size.md), and was undone.

**Tests.** `NfsOpen.ChangeAttributeAfterAChangeOfContentLiesBetweenTheNewAndTheNextOne` failed with the second fix.
The scripts of all three finds pass.

**Cost.** A client reads a file from the server again after it has written and closed it.

# The first removal of an ACL gave its mask to the group

**Found by** one failure of `MaskNeverBecomesTheRightsOfTheGroupDuringRemoteChanges` on a busy machine.

**Symptom.** `access` admitted a member of the file's group, who had no right before or after `setfacl -b`.

**Cause.** The kernel read the mode, whose group bits were the mask, and then the ACL, which was gone. The mount covers that with a minimal ACL, but did so
only once a getattr or lookup had shown it a removal. The getxattr itself was the first to see this one.

**Fix.** It also does so if the last known permissions have an ACL.

**Test.** `test_first_removal_of_an_acl_does_not_give_its_mask_to_the_group` delays the reply to the getattr. It failed in both runs before the fix.

**A second cause.** On Linux 6.1 the test still failed, because the mount did not recognize the permission check by `fuse_permission` in its stack. It now also accepts `generic_permission`, which that function probably calls last.

# `chown(-1, -1)` could undo another client's `chown`

**Found by** the independent retest of the mount's names, as a lead. It was not reproduced on a mount.

**Cause.** To clear setuid and setgid (bug 64), the mount read the owner and then set that owner again.

**Fix.** The mount sends the empty change. The shard clears the bits for a caller with the owner's rights, in the same step.

**Test.** `AttributeRulesTest.EmptyChangeClearsPrivilegeBitsOnlyWithOwnerRights` failed before the fix.
`MountLostWriteTest.ChangeByAUserThroughADescriptorOfRootClearsSetuid` covers the call.

**Cost.** While a node of an earlier release leads the shard, the bits remain, as they do in that release.

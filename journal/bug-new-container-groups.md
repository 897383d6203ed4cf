# A daemon in a container refused groups that its name service lacks

**Found by** the independent retest of the mount's names, find 3.

**Symptom.** Groups from `setgroups`, such as Kubernetes' `fsGroup`, gave `EACCES`. Release 0.3.0 accepted them.

**Cause.** The fix of bug 54 deleted the inference of groups, which had assumed that the kernel checked the current mode.

**Fix.** Each node keeps all permissions that its kernel inode was told. A request gets a group only if none of them lets the caller pass
without that one group. A local setattr replaces the previous value, because the kernel applies it before the call returns.

**Test.** `PidNamespaceTest.GroupFromSetgroupsApplies` failed before the fix. `PassedCheckOfTheKernelGrantsNoGroupAfterARemoteChange` guards against
bug 54. The scripts of both bugs pass.

**Cost.** An invisible caller other than root that passes a check by a capability gets the group's rights for that request. A call that overlaps a
local `chmod` can succeed by the mode before it, even if another client has just made the same change.

**Still open.** After another client has changed an inode's permissions, so that an earlier value needs no group or another one, the name service
decides until the kernel forgets the inode (`KnownIssueGroupFromSetgroupsAppliesAfterARemoteChmod`). It also decides the right to write a moved
directory whose parents prove no such group. A request of Linux 6.1 carries one group and, for such a caller, no thread id.

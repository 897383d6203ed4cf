# A daemon in a container refuses groups that its name service lacks (open)

**Found by** the independent retest of the mount's names, find 3.

**Symptom.** Groups from `setgroups`, such as Kubernetes' `fsGroup`, gave `EACCES`. Release 0.3.0 accepted them.

**Cause.** The fix of bug 54 deleted the inference of groups, which had assumed that the kernel checked the current mode.

**Attempt.** Commit 20b366c kept all permissions that each kernel inode had been told, and gave a request a group only if none of them let the caller
pass without it. The scripts of this bug and of bug 54 both passed.

**Why it was undone.** It was still an inference, and could widen access. A caller that passed a check by a capability got the group's rights, and a
call that overlapped a local `chmod` could succeed by the earlier mode. It also still refused members after a remote `chmod`. The mount must never add a group.

**Still open.** A request of Linux 6.1 carries one group and, for such a caller, no thread id (`fuse_in_header`). The daemon needs the callers' PID
namespace, or their groups in its name service. `PidNamespaceTest.GroupFromSetgroupsApplies` is an expected failure.

A group that the caller has dropped still applies at the servers, so a file of mode 0604 with that group is refused (`KnownIssueDroppedGroupDoesNotApply`).

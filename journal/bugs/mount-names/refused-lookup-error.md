# An ordinary user's refused lookup gave `ENOMEM`

**Found by** the independent retest of the mount's names, find 3, and the fault test `promises_hold`.

**Symptom.** A caller with a group that a container's name service lacks, and an `O_PATH` open beside a remote `chmod`, got `ENOMEM` instead of `EACCES`.

**Cause.** Since the fixes of bugs 50 and 127, the mount kept the dentry of a directory in use after every refusal. Only `ENOMEM` does that.

**Fix.** Only root and callers with `CAP_DAC_OVERRIDE` or `CAP_DAC_READ_SEARCH` get `ENOMEM`. The others get `EACCES`, and still no node.

**Test.** `PidNamespaceTest.UnknownGroupGivesAccessDeniedForACachedSubdirectory` failed before the fix.

**Cost.** That part of bug 127 is open again: such a refusal detaches the mounts below the directory, unless a getattr can return the error.

**Still open.** The group is refused, because a passed check of the kernel is no evidence of a membership (bug 54).

[An attempt](../access/container-groups.md) to accept it was undone. [A squashed root](../access/050-squashed-root-reference.md) whose stack is readable now gets `EACCES`.

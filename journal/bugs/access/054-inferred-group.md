# An inferred group let any user open a file

**Found by** the independent test of known issues, find 11.

**Symptom.** In a container, a non-member opened a file after `chmod 0660`.

**Cause.** The mount concluded from the kernel's passed check that an invisible caller was a member. The kernel had checked the old mode.

**Fix.** Such a caller gets the groups of the daemon's name service.

**Test.** `PidNamespaceTest.PassedCheckOfTheKernelGrantsNoGroup` failed before the fix.

**Cost.** A daemon outside its callers' PID namespace needs the name service. Groups that exist only in the process do not apply, and the servers also
apply those that it has dropped.

**A dropped group (K58) cannot be detected.** A FUSE request has only the caller's user and primary group. For a caller outside the daemon's PID namespace, it has no process id either, so two processes of one user with different groups send equal requests.
Granting neither would refuse every supplementary group in containers. The kernel's own check still applies the real groups, to the mode that it has cached.

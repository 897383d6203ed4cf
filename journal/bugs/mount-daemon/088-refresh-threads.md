# A remote `chmod` started two threads per caller

**Found by** the independent test of resource limits, find 9.

**Symptom.** The daemon grew to 828 threads, and crashed at a limit.

**Cause.** Requests shared no refresh, and a failed thread start threw an uncaught exception.

**Fix.** The callers of a node share its next refresh, at most 16 refreshes run at once, and a failed start is logged.

**Test.** `MountDaemonTest.CallersShareTheThreadsOfAPermissionRefresh` failed before the fix.

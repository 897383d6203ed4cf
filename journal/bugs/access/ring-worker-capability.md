# A worker of io_uring searched a private directory

**Found by** [an independent test](../../reviews/checked-mode.md), find 4. A user made `CAP_DAC_READ_SEARCH` effective after its worker had started, and `statx` of a cached path in a private tree succeeded, in every cache mode.

**Cause.** The worker runs each request with the submitter's credentials, and `capget` shows its own. So the mount took the kernel's check for that of an ordinary user.

**Fix.** A caller whose system call is not decoded counts as privileged if it has the capability in its permitted set. A cached lookup trusts the kernel's check only for a caller without it there.
Using the permitted set for every search was rejected, because programs that only change their effective user would get the slower checks of privileged callers.

**Test.** `RingWorkerTest` of `test_privileged_callers.py` failed without the fix in all three modes.

**Cost** (counted). For such programs, a cached lookup in a private directory that needs the caller's groups reads them from `/proc`.

**Remains** (by reading). A ring that another, privileged process shares with a registered personality can give a worker a capability that it is not permitted.

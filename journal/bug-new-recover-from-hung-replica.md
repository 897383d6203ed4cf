# `recover` from a replica with a hung disk loses encoded files (open)

**Found by** the independent retest of [the pause of rewrites](bug-new-recover-discards-encoding.md).

**Symptom.** 27 and 29 of 40 unchanged files gave `EIO`. With a killed replica, one did.

**Cause** (from reading). Rewrites pause only for an unreachable replica, and not for one whose log lags.

**Fix.** None was tried.

**Test.** `tests/known_bugs/recovery/recover_from_hung_replica_loses_files.py` expects the failure.

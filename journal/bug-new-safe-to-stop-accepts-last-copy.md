# `safe-to-stop` accepts an active disk with the last copy (open)

**Found by** the independent retest of hung and partly unreadable disks. One node was down during a write, and a second node's disk was replaced. The third disk had an unreadable
batch header or was absent. `disk safe-to-stop` accepted it, and its replacement lost the synced file, in 3 of 3 runs each. Release 0.3.0 does the same.

**Cause.** `check_safe_to_stop` calls `may_have_unlisted_chunks` only for a leaving disk. The check of a node never calls it.

**Fix.** None was tried. Checking every member would refuse each single failed disk. It may suffice to check a member while its group has a handover from an unavailable predecessor.

**Test.** `tests/known_bugs/maintenance/unread_range_is_safe_to_stop.py` is an expected failure.

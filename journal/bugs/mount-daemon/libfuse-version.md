# The mount did not compile with libfuse 3.16

**Found by** the design review, by reading.

**Symptom.** The build accepts every libfuse from 3.14.

**Cause.** `fuse_lowlevel_notify_expire_entry` has lost a parameter since.

**Fix.** Its last caller uses `fuse_lowlevel_notify_inval_entry`.

**Test.** None in CI, which has only libfuse 3.14. The module was compiled once with the headers of 3.16.2.

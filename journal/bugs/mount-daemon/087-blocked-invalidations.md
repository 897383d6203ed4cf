# Four unavailable files blocked the locks of available ones

**Found by** the independent test of suspected bugs, find 22.

**Symptom.** `flock` of a readable file did not return.

**Cause.** Four threads sent all invalidations, and each waited for the pages of an unanswered read.

**Fix.** `OverflowPool` starts a further thread while its permanent ones are busy. Size lookups use it too.

**Test.** `MountUnavailableFilesTest.UnavailableFilesDoNotBlockTheLockOfAnAvailableOne` failed before the fix. The report's script passes.

**Cost.** One thread per waiting call. At the limit of threads, calls queue as before.

# Concurrent `O_DIRECT` writes that failed returned success

**Found by** the independent test of file data, find 2.

**Symptom.** 135 of 160 writes to a full cluster returned their length.

**Cause.** Each returned the descriptor's error, which the first one consumed.

**Fix.** A synchronous write of up to 1 MiB is one request, and returns its reply.

**Test.** `OpenFileTest.EachOfSeveralFailedDirectWritesReturnsTheError` failed before the fix. The report's script passes.

# A restart lost the signal of a blocking lock call

**Found** by an independent tester (a model). A signal during a long drain did not end the call, and then `SIGKILL` did not either.

**Cause.** A stalled drain dispatches its deferred requests. A lock wait defers itself again at once, so libfuse found no request for the `INTERRUPT` that followed. It kept that in a list that no successor gets, and the kernel sends no second one.

**Fix.** An `INTERRUPT` stays deferred for as long as its request does.

**Test.** `SignalDuringALongDrainEndsALockCall`, which hung without the fix. The tester's script shows 0 blocked calls of 72.

**Cost.** Such a signal takes effect at the end of the drain.

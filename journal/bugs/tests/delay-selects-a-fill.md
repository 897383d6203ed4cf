# A test delayed a fill instead of its own reply

**Found** in one of four runs of `KernelCacheHasNoStaleName`, at a load average of 130: `test_move_while_a_caller_holds_the_lock_of_the_parent` had an error, and the guest then reached its timeout.

**Cause.** Inferred, because `unittest` had not yet printed the traceback. The test selects the reply to its `mkdir` by length, and a periodic fill has the same length.
A delayed fill blocks every getattr after its lease, so the test's background calls each wait for their timeout of 60 s.

**Fix.** `delay-LENGTH` skips replies with a timeout. The scenarios stop at their first failure, so that its traceback is printed.

**Test.** None forces the old order.

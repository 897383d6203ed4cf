# One asynchronous append was stored out of order

**Found by** the independent test of file data, find 4.

**Symptom.** The five parts of one `io_submit` write were permuted.

**Cause.** With `FUSE_CAP_ASYNC_DIO` the kernel sent them concurrently.

**Fix.** The mount does not request that capability.

**Test.** `MountDirectIoTest.AsynchronousAppendIsStoredInOrder` failed before the fix.

**Cost.** `io_submit` of direct I/O blocks, and one call has at most 1 MiB in flight.

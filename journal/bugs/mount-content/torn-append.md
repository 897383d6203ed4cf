# An append of at most 1 MiB was torn by another mount's appends

**Found by** two independent testers (models): mounts, find 5, and studio workflows, find 1.

**Symptom.** 316 to 372 of 400 records from a `writev` of 300 buffers were torn, and 40 to 46 of 50 records of 1 MiB from a buffer of `malloc`.

**Cause.** `fuse_direct_io` puts at most 256 page fragments in a request, and the mount committed each request as one append. No field marks the last request of a call.

**Fix.** The mount already reads the system call of each append. If that has more data than the request, it reads all of it with `process_vm_readv`, and commits it at once.
It then answers the call's other requests without a commit. If it cannot read the data, or the data would exceed the caller's `RLIMIT_FSIZE`, it commits each request as before.

**Rejected.**

- Answering the first requests, and committing with the last. The call can end before that, at an invalid buffer, and would then return a count of bytes that are not durable.
- A larger `max_pages`. A `writev` of 1 MiB can have 2,303 fragments. Linux permits more than 256 only from 6.13, after a change of `fs.fuse.max_pages_limit` for the whole machine.
- A lock in the cluster from the first request until the kernel's inode lock is free. Any request of 256 bytes can be a first part, so nearly every append would need a second commit.

**Test.** `MountSplitWriteTest.AppendOfTwoRequestsIsAtomic`, which pauses the call between its requests, and the first two tests of `MountAppendTest` failed before the fix. The report's script passes.

A second tester (a model) killed the caller between its requests. The kernel's size then stayed too small for the next lock holder, whose store was lost, so the first request now records the file's size.

**Cost.** Each `writev` that appends, and each `write` that is split, reads its caller's memory on another thread. A split call has one commit instead of several.

**Still open.** Such a call is torn if it comes through AIO or io_uring, or from a 32-bit program or a caller that the daemon cannot inspect.
`KnownIssueAsynchronousAppendOfTwoRequestsIsAtomic` is an expected failure.

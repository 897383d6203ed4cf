# `write` gives `EFAULT` for a buffer in device memory

**Found by** the independent test of a studio's work, find 3. It is open.

**Symptom.** A `write` through an `O_WRONLY` or `O_APPEND` descriptor fails if the kernel cannot pin its buffer: a `VM_PFNMAP` mapping, or `memfd_secret`. `O_RDWR` and ext4 accept it.

**Cause.** Such a descriptor bypasses the page cache, so the kernel pins the buffer instead of copying it. The daemon gets no request.

**Attempt.** With the page cache for `O_WRONLY` descriptors without `O_APPEND`, `write_from_device_memory_fails.py` passed, and `AppendFlagFromFcntlIsAtomicForAWriteOnlyDescriptor` failed.
The cache splits a write at page boundaries, so the records of a program that sets `O_APPEND` later are torn.

**Why it stays.** The reply to the open chooses between the two, before the buffer or the `fcntl` is known, and cannot be changed. An error that writes nothing is better than a torn record.

**Test.** `WriteOnlyDescriptorAcceptsABufferInDeviceMemory` is the expected failure, with `O_RDWR` as its control.

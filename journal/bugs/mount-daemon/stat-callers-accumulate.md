# The daemon kept a record for each caller of `stat`

**Found by** an independent test of clients.

**Symptom.** After a remote truncation of 200 open files, 2,500 processes grew the daemon by 24 MiB, against 4 MiB at 8e0ee5c, in 2 of 2 runs.

**Cause.** Since 0a1639e, `announce_file_size` adds each caller to the file's `EndReaders` until an open or a lock confirms the smaller size.
Only a growth of the file or its last close removed them. Callers of `read` at the end of a file accumulated in the same way.

**Fix.** `add_thread` removes the exited threads whenever the set has doubled. A raise of the size already ignored those, so it waits for the same threads as before.
The same load grew the daemon by 0.5 MiB, against 21.6 MiB at bc4610e (one run each).

**Test.** `EndReaders.AdditionsRemoveOnlyExitedThreads` failed without the fix.

**Cost.** At most two calls of `getpgid` per new thread and file, on average. A running thread keeps its record.

**Rejected.** Recording only the first caller: the kernel can ignore its reply, so any later caller may be the one that lowers the size.

# The daemon keeps a record for each caller of `stat` (open)

**Found by** an independent test of clients.

**Symptom.** After a remote truncation of 200 open files, 2,500 processes grew the daemon by 24 MiB, against 4 MiB at 8e0ee5c, in 2 of 2 runs.

**Cause** (from reading). `announce_file_size` keeps a record per caller and file, apparently since 0a1639e.

**Fix.** None was tried.

**Test.** None.

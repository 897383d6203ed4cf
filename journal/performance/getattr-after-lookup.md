# The getattr after the lookup of a file (built and reverted)

**Problem.** A survey counted the requests of commands that nobody had tuned, on three local nodes. Its times, at a load of 90, decide nothing.

| Command | Requests to the servers |
|---|---|
| Cold `find` of 471 entries; `du` afterwards | 85; 0 |
| Cold `git status`; again | 196; 59 |
| `rm -r` | A lookup and a removal per file |
| 256 MiB written; read | 256; 256 |
| 20,000 writes of 16 bytes | Fewer than 6 |
| `echo >>log` | A lookup, **a getattr**, an open and a write |
| `chmod -R`, per entry | 3.1 lookups, **2.2 getattrs** and the change |
| `rsync -a`, per file | 8.2 lookups, **5.5 getattrs**, an open and six changes |

In a directory that keeps changing, no lease covers a file. The kernel follows each lookup with a getattr, for `stat` or for a permission check, and that asked the servers for the attributes which the lookup had just returned.

**Change.** `FoundAttributes` answers that getattr from the lookup if both belong to one system call: the same thread, with the same registers, and no other lookup of the file in between.
Equal registers alone do not prove that, because `stat("file/")` fails without its getattr, and the next call can name `/proc/self/fd/N` in the same buffer. So a file that is open, or may have an `O_PATH` descriptor, is excluded.
The mount does not see an `O_PATH` descriptor from `open_by_handle_at`; with one, that sequence returns the attributes of the failed call.
**For that wrong answer the change was reverted.** It is the commit "Answer a file's getattr from the lookup of the same call", and passed the mount tests without a guest.

A timeout on the lookup's reply would save the kernel's request too, but [can start after its invalidation](../bugs/mount-names/002-cached-removed-name.md).

**Result.** Medians of 30 calls in ms, with a round trip of 10 ms, through one gateway, beside creates by another mount. The two mounts alternated.

| | Before | After |
|---|---|---|
| `stat` | 74; 82; 82 | 43; 41; 43 |
| Open, append and close | 149; 216; 205 | 132; 159; 158 |

**`posix:list_directory` is unchanged,** because leases already answer its files. With `--kernel-cache-mode names`, an entry cost four FUSE requests, and 28% of the daemon's CPU time went to reading the caller's kernel stack
at the getattr of the split directory, whose times are not leased soon after creates. Removing all of that could not give the factor of 2.4 that its floor needs.

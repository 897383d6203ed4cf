# flock across protocols

A mount and an NFS client both held `flock` on one file, and lost 65 of 400 increments of a counter. Linux's NFS client sends `flock` as a
byte-range lock on all bytes, with an owner of the same form as that of a POSIX lock.

| Option | Why not |
|---|---|
| One family for all locks | A program that takes both `flock` and a POSIX lock on a file would deadlock with itself. |
| One family between sessions | Two mounts would behave differently from two processes on one mount. |
| A new field or family for NFS locks | The locks that 0.2.0 has stored lack it, and it could not be used until the last node is upgraded. |
| NFS locks are those with the process id 0 | Chosen. Both releases write that id, so the rule holds as soon as the file's shard has a new leader. |

Native clients also sent 0: in `F_GETLK`, from the library, and for callers outside the daemon's PID namespace. The native front end now replaces
it. Such a lock that passed through a gateway of 0.2.0 also excludes the `flock` of other sessions until it is released.

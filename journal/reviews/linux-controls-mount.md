# Controls for the mount's limits that were blamed on Linux

Several known issues had an argument from the kernel's source, but no run on another FUSE file system. The control is libfuse 3.14's `passthrough_ll`,
mounted several times on one tmpfs directory with `timeout=0,flock,default_permissions`, on Linux 7.3 and 6.1.176. Both kernels gave the same results.

| Case | Steps | The control | Verdict |
|---|---|---|---|
| `flock` on a directory | Two mounts lock it exclusively | Both succeed. For a file, the second gets `EAGAIN`. | Linux |
| `RWF_APPEND` | Two mounts open a file, and each appends four bytes | The file has only the second record, also with `cache=never` | Linux |
| A squashed root opens a FIFO | The daemon runs as user 65534. Root calls `openat2` on another user's 0600 FIFO. | Succeeds, also without `default_permissions`. A regular file gives `EACCES`. | Linux |
| A full background queue delays write-back | 20 reads stay unanswered for 3 s, beside `fsync` of another file's mapping | Waits 3.0 and 3.2 s | Linux |
| It delays a directory's rename | The same beside a rename | Takes under 2 ms | Ours. The control does not commit mapped stores before it publishes them, and that commit is the previous row. |
| Removed FIFOs, directories and `O_PATH` descriptors | Another mount removes them; then `fchmod`, or an open through `/proc` | Succeeds, because it holds every inode that the kernel has | Ours |
| A rename onto itself | Beside another mount that keeps exchanging that directory | No `ESTALE` in 5,195 and 1,219 calls | Ours |

A mount that stays read-only, and calls that block after a whole cgroup is killed, were not run: the control neither has exports nor sends notifications.
They follow from our design, and count as ours.

**A wrong result first.** The rename seemed to wait 3 s too. The delayed reads had occupied all ten of the control's threads. Replying from separate threads removed that.

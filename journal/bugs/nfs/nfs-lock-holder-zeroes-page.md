# An NFS lock holder replaces the rest of a page with zeros (open)

**Found by** an independent tester (a model) of histories, find 3.

**Symptom.** An NFS machine has a file of 16 bytes open, and another appends 6,000 under the lock. The first locks the file, and rewrites and syncs its 16 bytes twice. The next 4,080 bytes become zeros.
It takes no fault, and the printed mount options do not help. An `fstat` or a read between the lock and the first write avoids it.

**Cause** (Linux 6.1). A lock only invalidates the size (fs/nfs/file.c:787), and a write within the old size does not read it (:627). `nfs_write_end` pads the page with zeros and marks it as current.
The next attributes raise the size, but drop no page while the file is open for writing (inode.c:2156, :2212). `nfs_can_extend_write` then sends the whole page.
The page is thus wrong before the server hears of the first write, and the second `WRITE` equals that of a program that writes those zeros.

**Attempts.** Bytes that became zeros, with the printed options, by what the holder does between its two writes:

| Server | Nothing | `fstat` | `pread` | An append |
|---|---|---|---|---|
| reelfs | 4,080 | 4,080 | 4,080 | 4,080 |
| knfsd of Linux 6.1 | 4,080 | 4,080 | 4,080 | 4,080 |
| No `change` in the attributes after a `WRITE` | 0 | 4,080 | 4,080 | 4,080 |
| No `size` there | 0 | 4,080 | 4,080 | 4,080 |
| `LOCK` first forces a new `OPEN` | 0 | 0 | 0 | 0 |

The two omissions would pass the tester's script, and fix little else. Without `size` and with cached attributes, Linux also took the end of its write for the size, and the append overwrote records.
Omitting `change` has [lost other data](nfs-write-hides-remote-write.md) before.

Only a reply before the grant can help, and `LOCK` carries no attributes. The last attempt answered it once with `NFS4ERR_BAD_STATEID`, and `TEST_STATEID` likewise. Linux's state manager then opens the file again, learns its size, and repeats the `LOCK`.
It also passed all four cases with cached attributes. It was not kept:

- Each lock took 5.1 to 5.3 s instead of 0.01 to 0.04. By the source, Linux waits that long for a state id with the sequence 1, so resetting the sequence should remove the wait. That was not tried.
- The state manager drains the session, so each such lock stalls every call of the machine.
- The new `OPEN` equals one of a path. If it fails, as after a `chmod` or a remote removal, Linux fails all of that user's descriptors, and discards their buffered data.
- To limit it to files that have grown, the home shard would have to record the size at each open and unlock. The file must also not grow between the new `OPEN` and the grant, without starving the caller or leaving a killed one's lock.

This remains the fix to try. It should also cure the [old size after a truncation](138-nfs-lock-holder-old-size.md).

**Test.** The case `zeroed_page` of `nfs_client_limits.py` expects the failure.

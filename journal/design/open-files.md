# Open files of a mount: publication, expiry and memory

Measured on a 32-core machine under other load, on Linux 7.3, and on 6.1 in a guest where stated. "Before" is 36108cc.

## A rename that overtook its data

A renderer maps a frame, closes the descriptor, stores, unmaps and renames. No `close` follows the stores, so they sat in the
write buffer while the rename committed, and another mount read zeros.

| Option | Verdict |
|---|---|
| Commit each write-back before its reply | Not built. Linux 6.1 does not wait for the reply in `munmap`. An invalidation writes pages back one at a time, and would cost a commit for each. |
| Commit every buffer of the mount before each rename | Not built. One unavailable shard would stop every publish. |
| Commit the buffer of the renamed file | Right on 7.3. On 6.1, 1,110 of 4,000 stored pages were visible after the rename. |
| The same, after waiting for the kernel's queues | Chosen. 4,000 of 4,000. |

The kernel passes on 256 background requests at a time and keeps the others in a second queue, which the rename overtakes. A retrieval
notification makes the kernel append a request to the first queue. If fewer than 256 background requests were active or ahead of that marker,
the second queue was empty. A mount without a writable handle for the file sends no marker.

Two wrong guesses: the marker named the root directory, which 7.3 refuses with EINVAL. And a test with 1,000 pages passed without the marker;
it needed 4,000 and a higher limit of dirty pages.

The mount does not know which files are below a directory, so the rename of one commits the write-backs of all files. It leaves other writes to their `close`.

## EIO after the daemon was stopped

The first change after SIGCONT was sent in the expired session. Its failure counted as a lost write, after which the file was never opened again.

| Option | Verdict |
|---|---|
| Repeat the change in a new session | Wrong: an earlier copy of the request may have been applied before the expiry. |
| Start nothing until a recent keep-alive has succeeded | An unavailable home shard would stop all calls of the mount. |
| After 10 s without a keep-alive, wait for any node's answer and then for one attempt | Chosen. A busy mount makes that check ahead of time. |

A change that is already in flight when an outage of over 70 s begins still fails, and so can the first one of a virtual machine whose clock stood still.

## Shared mappings of an append descriptor

Such a descriptor bypasses the page cache, and `FUSE_DIRECT_IO_ALLOW_MMAP` permits its mapping since Linux 6.6. On older kernels the only
alternative is the page cache, but `fuse_fill_write_pages` ends a request at the first page that is partly written and not cached.
Appends of two machines would then interleave within a record, silently. ENODEV is an error that the program sees, so it stays there.

## Memory

| | Before | After |
|---|---|---|
| Resident with 95,000 descriptors of a 60 KB file | 5,926 MiB | 375 MiB |
| `du` of 1,515,155 entries: peak; at the end; duration | 838 MiB; 784 MiB; 283 s | 446 MiB; 338 MiB; 283 s |
| Reading 256 MiB beside 40 partly read files, MiB/s, alternating | 275, 270, 349, 394 | 590, 512, 508, 503 |

The first two rows are one run each, and the two `du` ran at the same time. The new program was built with less optimization.

The content that comes with an open now counts against the read-ahead budget. Plain LRU was not built: with more active readers than
fit, each would evict blocks that another is about to use. Readers that were active in the last second get equal shares, and only the others are evicted.

The daemon must keep a node for each inode that the kernel caches, so only the kernel can evict one:

| Option | Verdict |
|---|---|
| Invalidate the oldest names | The daemon cannot tell which are in use. That would detach mounts and break `getcwd`. Since it tracks hidden references, a daemon that may not remount does this for the other names. |
| `drop_caches` | It affects every file system of the machine. |
| A remount without changes, which calls `shrink_dcache_sb` | Chosen. It needs root, and drops the pages of all closed files, once per 250,000 new inodes. |

## O_TMPFILE

| Option | Verdict |
|---|---|
| A hidden name | Other clients would list it, it would block `rmdir`, and a crash would leave it. |
| Create and unlink, then copy at `linkat` | The descriptor and the name would be different files. |
| The server creates an orphan that may be linked once | Chosen. |

The reclaimer assumed that an orphan never gets a link. Two cases broke that:

- The link has committed at the directory's shard and the client has closed the file, but the inode's shard still has only the intent. The reclaimer skips an inode with an intent.
- A cycle lists the inode, and collects a session's report. The file is then linked, opened by that session and unlinked. A file that was
  anonymous is therefore reclaimed only by the second cycle that finds it unlinked.

libfuse 3.14 does not know `FUSE_TMPFILE`. The request and reply are those of `FUSE_CREATE`, so the mount replaces the opcode.

## Outside checks

Four fsx instances on one mount with `--cached-inodes 1` made 39,915 operations without a mismatch, while three nodes were killed 12 times in turn.
After a real stop of 100 s, an append and a read through a mapping succeeded. Against nodes of 36108cc, `O_TMPFILE` gave EOPNOTSUPP.

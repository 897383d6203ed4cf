# Histories of the core and the mounts

By an independent tester (a model), on commit a2f82ce0, unchanged, on Linux 7.3 at a load average of 65 to 140.

## What ran

Thirty histories on 1 to 7 nodes, about 59 minutes of load. Two had mounts on Linux 6.1, and one its NFS client.

- Five used `promise_check`, with the kernel cache: 290,000 calls.
- The others used a new recorder: content under lock files and range locks, mapped stores, truncations, unlocked tiles, appends, expiring holders, frames renamed after a failed `close`, and listings beside renames.
- Faults: node kills, pauses, partitions, reboots, old and empty disks, two lost disks with `--replicas 5`, 32 majorities of lagging nodes and lost disks, evictions, daemon restarts, 145 daemon kills or stops, and four simultaneous expiries of ten mounts.

The final five histories detected 74 of 74 planted violations.

## Finds

All came from reading. Each repeated 2 of 2 times, and its control passed. Each follows a failed buffered write.

1. **A later `O_APPEND` write ends the loss mark.** Another mount's rename then replaces a frame with a file that lacks its header (P1). `commit_write` shortens the mark for appends too.
2. **A mark outlasts the rewrite of every lost byte** if the lost ranges have a gap, so the rename keeps giving `EIO`. `LostRange` stores the hull.
3. **`shutil.move` overwrites the frame with a marked file**, because it copies after any error of `rename`. No written promise is broken.

## What passed

No history had lost data, wrong content, a repeated request, two lock holders or a wrong listing. Every final `fsck` that ran was clean.

Two reports led to looser checker rules, which nobody else has reviewed:

- Four NFS lock requests were refused beside a mount's lock call that itself failed after 6 s. By reading, the mount had held and undone that grant.
- During a fault, `locks` listed every holder's lock with an inode number instead of a path.

Two histories ended at documented limits. A detached mount's lock calls gave `EIO`. Three nodes stayed unavailable after one lost its disk while another rebooted; that combination is now excluded.

## Not tried

A daemon without root (`/dev/fuse` refused it), loss of unsynced disk writes, full disks, upgrades, `recover`, two NFS machines, and more than ten simultaneous expiries. One run did not reproduce the known zeroing of an extending write, so races of microseconds can escape these histories.

## Leads

- In that unavailable cluster, `status` advised starting the running node with the empty disk, and also waiting for it to catch up. The known issues name this case only after a drain.
- Three listings on a repeatedly evicted mount gave `EIO`, although its descriptors should reopen.
- By reading, undoing a lock's grant waits for the writes to an unavailable file, so the lock may stay held through that outage.

# Bugs of locks on mounts

**Invariants.** A release follows the writes that the lock protected. A failed lock call changes nothing. An expired holder gets an error.

**Rejected.** [Separate kernel inodes after an expiry](expired-holder-fails-later-stores.md) gave stale reads. [Flushing all files at each lock call](lock-file-does-not-order-writes.md) makes readers wait for streams.

- [Two mounts held one exclusive `flock` or OFD lock](004-late-release-drops-lock.md)
- [An unlock did not write a mapping back](021-unlock-skips-mapping.md)
- [A mount that reached every node lost its session during a minority partition](033-keep-alives-stay-in-minority.md)
- [An expired lock holder wrote through its mapping](035-expired-mapping.md)
- [A lock of a mount stayed held after its process had exited](114-mount-lock-outlives-process.md)
- [A lock call failed and held the lock](115-failed-lock-call-holds-lock.md)
- [After an expiry the wrong descriptors failed, and open files were not held](116-descriptors-after-expiry.md)
- [The offset after an append under an exclusive lock was wrong](117-append-offset-under-lock.md)
- [A refused `flock` upgrade released another thread's grant](concurrent-flock-upgrade.md)
- [An expired lock holder's descriptor fails the mapped stores of later holders](expired-holder-fails-later-stores.md)
- [A lock call waited for the root's shard](lock-call-needs-root-shard.md)
- [A write under a separate lock file was sent after the unlock](lock-file-does-not-order-writes.md)
- [`rename`, `link` and seeks broke a write lease](own-open-breaks-lease.md)
- [256 unanswered reads or writes starved the lock calls of other files](reads-starve-lock-calls.md)
- [A write at `SEEK_END` under a lock overwrote another mount's record](seek-end-under-lock.md)
- [An unlock waited for writes that followed its call](unlock-waits-for-later-writes.md)
- [An unlock waits for unrelated files (open)](unlock-waits-for-other-files.md)
- [A discarded store killed other processes, and a refused write stayed visible](discarded-store-raises-sigbus.md)
- [The search for an expired lock's holders missed some of them](fence-misses-holders.md)
- [A lock's grant kept the old size of another file](grant-keeps-old-size.md)
- [Each grant started threads for every changed open file](grant-starts-thread-per-file.md)
- [The stores under a lock that was closed during a partition overwrote the next holder's data](lock-closed-in-partition.md)
- [A POSIX lock outlasted its process after its descriptor was closed during the wait](lock-outlives-closed-waiter.md)
- [A POSIX lock that a close had released still hid a store](released-lock-hides-store.md)
- [A mapped store under a lock file reverts another client's record in its page](store-under-lock-file-reverts-record.md)
- [After `O_TRUNC` had overlapped a write, a lock holder saw an empty file](truncating-open-resets-size.md)
- [Each unlock opens and syncs every cached `O_RDWR` file of its mount](unlock-opens-every-file.md)
- [A lock's grant skipped a file whose open was running](grant-skips-running-open.md)
- [Every lock call recalled the cached attributes of its directory](lock-recalls-its-directory.md)
- [Before Linux 6.16, a release could miss a mapped store](release-misses-withheld-store.md)
- [A lock call that failed with `EAGAIN` had held its lock for a minute](undone-grant-refuses-others.md)

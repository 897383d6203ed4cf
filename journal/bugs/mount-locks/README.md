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

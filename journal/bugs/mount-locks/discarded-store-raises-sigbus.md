# A discarded store killed other processes, and a refused write stayed visible

**Found by** the review of lock files, an independent tester (a model) in find 15 of the mount's test, and the prototype of [the fence](../../design/mount-fence.md).

| Symptom | Cause | Fix | Test in `MountLostLockTest` |
|---|---|---|---|
| A process without a lock died of `SIGBUS` in a load | A lost write failed the reads of every writable descriptor of the file | After a failed store, reads through the page cache continue. All other calls still fail | `DiscardedStoreLeavesTheMappingsOfItsFileReadable` |
| A mapping showed the bytes of a refused `write` | The kernel copies to the page first, and after an error only marks it as outdated | The pages are dropped before the reply | `RefusedWriteIsInvisibleOnItsMount` |
| In the prototype, a store right after the `close` of a lost `flock` was discarded | The kernel sends the release after `close` has returned | The pages are dropped during the flush, and again only if they are read before the release | `StoreRightAfterTheCloseOfALostLockIsKept` |

**Cost.** After a discarded store, its own process loads the committed bytes without a signal. It learns of the loss from `msync`, `fsync`, `close` or its next unlock.

**Remains.** Another thread can read a refused write until that call returns. A descriptor that has itself failed by the expiry still cannot fill a page.

# Which losses of mapped stores a daemon can remove

A mapping and a store send no request, and a write-back has neither the changed bytes nor their writer. Each remaining loss therefore got two histories that need
opposite results, and a control: libfuse 3.14's `passthrough_ll` with `timeout=0`, on Linux 7.3. Its copy delayed writes and direct reads by 0.4 s, and had `FUSE_CAP_AUTO_INVAL_DATA`
off for the pinned page. A write to its backing file stood for another client. In each pair below, its log had the same opcodes and sizes in the same order.

| Case | First history | Second history | `passthrough_ll` | reelfs |
|---|---|---|---|---|
| [A store restores a running write's byte](../bugs/mount-content/write-discards-later-store.md) | The write copies to a page, which is dropped, read again and dirtied. The write must win. | The page is dropped and read, the write copies to it, and a store restores it. The store must win. | Reverts the write in the first | Loses the store in the second |
| [Direct I/O into a mapping](../bugs/mount-content/pinned-pages-dropped.md) | A direct read has pinned a page, another client writes to that page, and the file is opened. The page must stay. | The read goes to other memory. The page must be dropped. | Loses the read with `cache=auto`, also on Linux 6.1; shows old data with `cache=always` | Loses the read |
| [Stores beside an expired holder](../bugs/mount-locks/expired-holder-fails-later-stores.md) | The expired holder stores through its mapping. That must fail. | The next holder stores through another. That must succeed. | Accepts both | `EIO` for both |
| [A store beside a lock](../bugs/mount-content/048-whole-page-write-back.md) | Another client changes an unlocked byte. It must stay. | The program then stores that byte's cached value. The store must win. | Reverts the byte in the first, also on 6.1 | Loses the store in the second |

The control passes the second history of the first, third and fourth case, so those three losses come from guards of reelfs. It fails each first history, so deleting
a guard only exchanges the loss for a worse one: there a correct program silently loses synced data. The control has no sessions; its third case only shows that the requests are equal.

An error from `msync` would reach both histories. The third case has one. In the first and fourth it would fail programs that have no race, to warn programs that have one.

The second case proves only that neither dropping nor keeping is right. The daemon could keep a copy of every cached page, read all of them again at each open and lock,
and patch the differing bytes with `FUSE_NOTIFY_STORE`. That doubles the cache, and the kernel's own drops after a change of size would remain. It was not built.

## A preempted `stat` and a local extension

The caller of a getattr lowers the size, and discards the pages beyond it afterwards. `passthrough_ll` lost a store in between in 5 of 5 runs on 7.3, and in none of 5 in a 6.1 guest.
Here no history needs the loss, so an extending write, allocation or truncation now waits for such callers, as the raise after a remote extension did. It drops the pages beyond the size
before that, which leaves them little to do, and again afterwards. Only the first extension after a remote truncation pays.

`MountPreemptedStatTest.PreemptedStatDiscardsNoStoreAfterALocalExtension` failed before, and passes on both kernels.
No request says that the caller has finished, so the wait still ends when it sleeps or has run for 1 ms. It omits callers that `/proc` does not show, and the daemon's own `stat` for a short read.

## Not repeated

[Torn appends](../bugs/mount-content/118-append-flag-from-fcntl.md) and the unlocked store already had an argument and a control. Nothing changed for them, or for the stores of a killed process.

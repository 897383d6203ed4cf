# An expired NFS holder opens its file anew, and a machine without rows loses its data

**Found by** reading the [first fence](nfs-expired-holder-overwrites.md). An independent tester (a model) of the NFS front end reproduced both.

**Symptoms.** A process that had lost its lock opened the file again, and overwrote the next holder's bytes.
A machine that expired at feature version 3 lost the buffered data of an unlocked file, while `pwrite` and `close` succeeded. The same held after seven days, and beyond the row limits.

**Cause.** The fence refused a reclaim. Linux then fails the descriptors and never sends their `CLOSE`, so the server could not know for how long the former holder lived, and fenced no new open.
It also refused every reclaim for writing without a row, because it had no other way to know of a lock.

**Fix.** From feature version 5, the reclaim succeeds and the open is *fenced*. While a client has a fenced open of an inode, its writes, truncations and hole punches of that inode get `NFS4ERR_IO`, unless they carry the state id of a present lock.
The fence ends with the `CLOSE` or downgrade of the last such open, as that of a [mount](../../design/mount-fence.md) ends when the holder closes its file. A second expiry keeps it.

An open is fenced if the table marks its inode as locked, or if the machine tries to reclaim a lock on that inode. The second rule needs no row: Linux reclaims each lock directly after its open,
and sends no other request before its last reclaim (`nfs4_do_reclaim` drains the session). It fences the opens of other users too, before and after it.
A reclaim without a row therefore succeeds, if the user owns the file or may write it. That rule also closes the case of [a second mount that expires too](nfs-reclaim-complete-ends-fence.md).

| Option | Why not |
|---|---|
| Refuse the machine's writes until it locks the file again | A program without locks could not write the file for seven days. |
| Refuse the new `OPEN` | A process could then not take the lock again. |
| Fence writes under a new lock too | Linux has one open for all processes of a user. If they always overlap, that open never closes. |
| Allow every write while the machine has a new lock | The former holder would overwrite a next holder on its own machine. |

**Tests.** `NfsReclaim.FormerHolderCannotWriteThroughANewOpen`, `FenceEndsWithTheLastOldOpenForWriting`, `ReclaimOfALockFencesAFileWithoutARow` and `UnlockedOpenOfAnotherMountDoesNotUnfenceTheFirst`. Both scripts pass.
The earlier tests of that suite expected the refusal of the reclaim, and now expect that of the write.
`nfs_evicted_holder_overwrites.py` had required the bug: a rewrite through a new open while the old descriptors were open. It now requires `EIO` there, and the rewrite after their close.

**Cost.** Until the old descriptors of the file are closed, no process of that machine writes it without a lock of its own, not even a command under `flock FILE`. A refused buffered write reports `EIO` in `fsync` or `close`, no longer in `write`.
A truncation by path asks the home shard.

**Remains.**

- Without a row, a lock that Linux does not reclaim fences nothing: that of a holder that was killed before the recovery and left dirty pages, or one whose reclaim times out. Before, no row meant no write, at the price of every unlocked file. [A row for each machine](nfs-lock-without-row-is-not-fenced.md) later fixed that.
- A new open through a second mount can write before the first mount has reclaimed the file, and so can one after a timeout of that file's reclaim (`KnownIssueFormerHolderCannotWriteBeforeItsReclaim`).
  No request shows that the old descriptors exist, and none would show their end.
- A holder that closes the file and opens it again has given up its lock by its own calls.

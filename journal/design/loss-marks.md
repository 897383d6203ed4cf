# Loss marks

**Problem.** Only the writer's mount knew that a buffered write had failed. A program that does not check `close` exits with 0, and another machine's `rename` then replaced a finished frame
with an empty file ([the bug](../bugs/mount-names/other-mount-publishes-failed-write.md)).

## Design

The client stores the range of the lost bytes in the inode's row, as a *loss mark*. A failing `close` or `fsync` returns only after that, in a new session if the old one has ended.
A rename that has a destination to replace or exchange fails with `EIO` while its source has a mark.

- The rename's plan already has a step on the source's shard. It adds a check there that assumes no mark, and reads the row only after that check has failed. A publish has no further request.
- A write that covers the start or the end of the range shortens it, and so does a truncation. A resumed or repeated task therefore ends the mark. An append does not.
- The row has the change counter of its last truncation to 0, and ignores an older mark. Otherwise a worker that returns from an outage would mark the frame that its successor has written.

`tests/models/loss_marks.py` explores the 183 states of a writer, a second writer and a publisher. Each of its eight variants omits one rule and fails.

## Options

| Option | Why not |
|---|---|
| Record the writer at the create, and refuse the file once that session has expired | It would also cover a dead daemon. But `close` must then clear the record before it returns, which is a second commit for every file whose data is already stored. It misses `ENOSPC` in a live session, and files that were opened and not created. |
| Refuse every rename and link of a marked file | The file could not be moved aside. Without a destination nothing is destroyed, and a link shares the mark. |
| Clear the mark when a rename has returned it, as the writer's mount does | A publisher that repeats its rename would destroy the frame. |
| Clear it at the next write | The writer of another tile would clear it. |
| Check the files below a renamed directory | The cost of a move would depend on its size. A directory replaces only an empty one. |

## Cost and limits

A failing `close` waits for one more commit, and so for the file's shard. A row has up to 9 more bytes after a truncation to 0.

A mark can be false: the write may have committed before its session ended, or another client may have repeated it without a truncation before the mark arrived.
One range covers all losses of a file, and the bytes between them ([open](../bugs/mount-content/loss-mark-outlasts-rewrite.md)). Such a file replaces another only after that range has been written again; removing the destination first always works.

No mark is stored if the export still refuses the writer's changes at its last `close`, or before feature version 5.

The first full run failed in the soak test, whose model let a file with a failed write replace another. The model now accepts `EIO` for exactly those files, and then checks that both files are unchanged.
It does not require the refusal, because a full cluster can refuse the mark itself, which needs the space of a rewrite (by reading).

## The marks of a dead daemon

The servers do not know which files a session has open for writing: an open token is a signature, and a session reports only the inodes that it holds, in rounds.
A session also ends a minute after its daemon, and the publisher renames at once. So the marks come from the writer's machine.

Before a buffered write returns, the daemon records the file and the range in the memory that it shares with its [supervisor](../bugs/mount-names/change-after-daemon-death.md).
The entry ends when the buffer is empty, before `close` or `fsync` returns. A pending mark has an entry too. After the daemon's death, the process that sends the fences then stores the marks, in a new session.
The writers' `close` and exit wait for that. No write, `close` or rename has a further request.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| The table's 65,536 entries are in use | The write commits before it returns. | Omitting the mark |
| The right to mark | The writer's open token, which a mark may use in a later session | The writer's user and one group. That was built first, and [failed after a `chmod`](../bugs/mount-names/loss-mark-misses-three-cases.md). |
| The order | Fences first | Together: a late write would shorten the mark, although a later write of those bytes is lost. |
| When the entry ends | In the step that empties the buffer | In the task of the write-back, which runs after the reply to `close`. A complete file could then be marked. |

An entry covers all writes since the buffer was last empty, so it can include committed bytes.
No mark is stored if the supervisor dies too, after 5 minutes without the shard, or for a store to a mapping that the kernel had not written back.
A mark that was pending during a restart of the daemon has no entry in its successor.

## Why these cases remain

| Case | Reason |
|---|---|
| The daemon dies with its supervisor (`KnownIssueNoFrameIsReplacedAfterADaemonDiesWithItsSupervisor`) | No process knows of the write, and no server has heard of it. The servers have the same messages as from a writer that made no such write, whose file must be accepted. Only a request before the write returns would differ. |
| A store that the kernel had not written back | The daemon has the same messages as without that store. |
| `umount -f` during an outage, or an outage of 5 minutes | The writer's calls have ended, and the shard has not received the mark. A rename can reach it first, and is then the first case. |
| The export stays read-only | The mark is a change, which that export must refuse. A mark's token is valid in every later session, so an exception would let a client that has lost its write access keep blocking renames. |

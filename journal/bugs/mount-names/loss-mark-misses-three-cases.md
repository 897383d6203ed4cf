# A file with a lost write replaced a frame in three more cases

**Found by** an independent tester (a model), in finds 2 and 3 of the test of histories.

| Case | Cause | Fix |
|---|---|---|
| The file is the second name of a `RENAME_EXCHANGE` | Only the source's [mark](../../design/loss-marks.md) was checked. | Both are. |
| Another client has changed the mode or the owner of the open file | A later session had no token, so the mark needed the present permissions. | A mark carries the writer's token. No other change may use one of another session. |
| Another client has emptied the open file before the write | The writer's change counter preceded the truncation, so the mark looked like that of a worker whose task has been repeated. | Such a mark covers the first byte if the file is still empty. A successor's first write ends it. |

**Rejected.** Keeping the part of such a mark beyond the present size. It would refuse a successor's complete file that is shorter.

**Tests.** `LossMarkTest.MarkedFileMovesButReplacesNoFile`, `WriterMarksAFileAfterARemoteChmod`, `WriterMarksAFileAfterARemoteTruncation` and `MarkTableTest.AnotherClientMarksAFileAfterARemoteChmod` failed without the fixes.
The model has the new rule and its omission. Both scripts of the tester pass.

**Cost.** 24 more bytes of shared memory per file with a buffered write. A late mark refuses a successor's file that stays empty, or never gets its first byte.

**Remains.** If the other client has also written to the emptied file, the mark of an [ended session](../mount-content/loss-mark-of-rewritten-file.md) is void. The servers cannot tell whether the lost write preceded that truncation, because only the writer's machine saw it.
`KnownIssueWriterMarksAFileThatAnotherClientHasRewritten` is an expected failure.

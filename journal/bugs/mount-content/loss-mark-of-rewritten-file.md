# A refused write left no mark on a file that another client had rewritten

**Found by** reading, as the rest of [an earlier fix](../mount-names/loss-mark-misses-three-cases.md). Fixed for `ENOSPC` and `EDQUOT`; open for a session that ends.

**Symptom.** One mount had a file open, and another emptied it and wrote a header. A quota then refused the first mount's buffered write. A `rename` replaced a finished frame with the header alone.

**Cause.** The mark had the change counter from before the truncation, so it looked like that of a worker whose task has been repeated.

**Fix.** After a refusal the session is alive, and its write would have followed every truncation so far. It reads the file's change counter, and marks with that.

**Test.** `FullDiskTest.RefusedWriteMarksAFileThatAnotherClientHasRewritten` failed without the fix, as did the same steps on two mounts with a quota. The model no longer exempts this case.

**Cost.** One read of attributes per loss. A file that is rewritten between the refusal and that read gets a false mark.

## Why the case of an ended session remains

A buffered write sends no message. Take a writer that is cut off, makes such a write, and marks it after its expiry, while another client empties the file and writes to it.
Whether the write precedes or follows that truncation, every machine sends and receives the same messages. In the first order the file is a successor's complete frame, and in the second it lacks the write.
`TruncationEndsAStoredMarkAndVoidsALateOne` and `KnownIssueWriterMarksAFileThatAnotherClientHasRewritten` are these two histories.

| Option, not built | Why not |
|---|---|
| Mark in both | A worker that returns from an outage would block the frame of its repeated task, which is the common case. |
| Compare the time of the write with that of the truncation | The two clocks are on different machines. The row and the supervisor's table lack those times. |
| Ask the shard before each buffered write returns | That is the cost of a write without a buffer. |

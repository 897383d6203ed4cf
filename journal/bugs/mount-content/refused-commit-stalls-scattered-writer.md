# One refused commit made a scattered writer collapse for minutes

**Found by** the independent test of large state and long queues, find 2 (`outage_stalls_scattered_writer.py`).

**Symptom.** A process wrote records of 512 bytes at random offsets. After a network outage of 55 s its mount sent one request per record, and needed 80 to over 140 s to recover. Some runs fell into that state without a fault.

**Cause.** Two defects sustained each other.

- `WriteBuffer` replaced a refused commit by one `WriteRequest` per range. The later segments waited behind those, so their uploads expired too.
- The buffer was bounded in bytes and in segments, but not in ranges. Its 512 segments held 131,072 records, which is 9 s of commits at the normal rate, and an upload can expire after 8 s.

**Fix.** A segment whose commit is refused with `kOutOfRange` is uploaded again, once. After any other failure, also of an upload, one range goes in a `WriteRequest`, so that the shard decides whether the error is final.
The other ranges are uploaded again, and each further failure sends four times as many singly. A writer waits while 8,192 ranges are sealed, which is four commits.

Repeating the upload without a limit was rejected: `kOutOfRange` also means that a range lies within inline data, and then no upload ever commits. A new error code would not help beside earlier releases.

| Build | Write requests until the former rate | Recovered within |
|---|---|---|
| Before | 119,722 | 110 s |
| After, at `-O1` | 290; 209 | The first interval of 10 s |
| The same, with intervals of 2 s | 201; 247 | The first, at 2.3 and 0.54 times the former rate on a busy machine |

**Cost.** A burst of more than 8,192 scattered writes to one file waits for its first commit. A commit that is refused for inline data is uploaded once more than before.

**Tests.** In `OpenFileTest`: `ExpiredUploadIsRepeatedAndCommittedInOneRequest`, `FailedUploadsAreReplacedByFewWrites`, `ScatteredWriterIsAtMostAFewCommitsAhead` fail without the fix. `RecordsAreWrittenIfEveryUploadExpires` guards the progress.

# A lock call rewrites all locks of its session on the file (open)

**Found by** reading, as the remainder of [the rows by session](locks-of-one-file-are-quadratic.md).

**Symptom.** A session with thousands of ranges of one file logs up to 290 KiB per replica for each lock call on it. The answers are right.

**Cause.** A file has one row for each session, and a call replaces that row.

**Not fixed.** A row for each range needs another table, a conversion of the stored rows, and steps that split and merge several rows. It was not built, because the bug costs only time and log space.

**Test.** `KnownIssueLocksOfOneSessionShareNoLargeRow`.

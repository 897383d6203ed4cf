# NFS readers exceeded the memory limit

**Found by** the independent stress test, find 7. 96 slow readers took a node to 2.8 GiB.

**Cause.** The only limit was 32 MiB per connection, and 4 MiB of unsent replies were not counted.

**Fix.** Large requests and replies count towards 64 MiB per node until they are sent. Beyond that, each connection has one at a time, so slow clients cannot stop the others.

**Test.** `NfsAvailability.UnsentRepliesOfAllConnectionsShareOneMemoryLimit` failed with the limit disabled. The script passes at 234 MiB.

**Cost.** Less pipelining on a busy node. **Remains:** one transfer of 1 MiB per connection above the limit.

**With many connections,** that remainder was 3 GiB for the 3,000 clients of a failover. Beyond 256 MiB, a `READ` now returns at most 64 KiB, which the protocol allows, so each further connection adds about that much.
A queue for the memory was rejected by reasoning: 256 slow readers would stop all others, and closing their connections would stop a slow client for ever.
`NfsAvailability.ReadsAreShortWhileVeryManyConnectionsHaveUnsentReplies` fails without the fix. A connection can still hold one `WRITE` of 1 MiB.

# One share reservation made every open read the opens of all clients

**Found by** an independent test at the system's limits.

**Symptom.** Beside one open with `DENY_WRITE`, an open of that file took 5.0 ms of server CPU at 8,000 holders, instead of 0.36. A burst of 8,000 opens took 63 s, and stalled an unrelated create for 11.5 s.

**Cause.** `CheckShareRequest` decoded the row of every holder of the inode in one step.

**Fix.** The leader keeps three subsets of its holders: those that write, deny reads and deny writes. A check visits only those that can conflict, and stops at the first that does.

**Rejected.** Visiting only the reservations of the shard misses a denying open whose mark has reached another shard first. One set of all denying holders stays quadratic if 8,000 readers deny writes.

**Cost.** A new leader decodes each row of opens, which was not timed. A writing open takes 16 more bytes.

**Test.** `ShareCheckReadsNoCompatibleOpenAndOutlastsTheLeaders` failed without the fix. With an unoptimized build, the tester's script measured 0.78 ms beside 8,000 holders and 0.90 ms beside 400, and 7,841 opens per second in the burst.

# Unexplained stalls of the last tests (open)

**Found by** independent testers (models), on a machine with a load average of 100 to 170 on 32 cores.

- In a history under a sustained one-way partition, an `lstat` took 33 s and a path walk 24 s, in directories that other clients kept moving. The checker's limit is 12 s, and the servers' event loops lagged by 1.7 s.
  Side by side, 2f80f2ae had 15 blocked calls of up to 37 s, and a2f82ce0 had 28 of up to 83 s. No answer was wrong. Whether the overload alone explains it is [undecided](../../reviews/last-check-of-0.5.0.md).
- One Linux 6.18 guest with 64eb374a [hung for 400 s](../mount-content/write-back-zeroes-extending-write.md). Eight further guests did not.
- A developer saw `promises_hold_with_stripes` fail in one of three runs, at a load average of 211: calls were pending for 31 to 36 s, and the limit is 30.

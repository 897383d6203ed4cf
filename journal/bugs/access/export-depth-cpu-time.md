# Creates deep below an export take twice the CPU time

**Found by** the independent retest of exports, find 4.

**Symptom.** One client's creates 8 levels below an export other than `/` took 1.8 to 2.2 times the servers' CPU time.

**Cause.** Each request reads the ancestors of its directory.

**Not changed.** This is the cost of [confining moved directories](056-directory-moved-out-of-export.md). Without those reads, a client reaches files outside its export.

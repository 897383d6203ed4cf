# The history recorder reported an append as pending for 33 s

**Found by** `scripts/check-promises` with five nodes, at a load average of about 65 on 32 cores.

**Symptom.** An append on a mount exceeded the limit of 30 s. Its offset shows that it had applied after about 1 s. Three other clients appended about 13 records/s to the file meanwhile.

**Cause.** The recorder finds the offset of an append by reading the file, within the recorded call. It read until a read returned nothing, and every read returned newer records.

**Fix.** It stops when it has read its record. The limit is unchanged, and the final read of the scope still finds a record that was applied twice.

**Test.** None in the repository. With each reply of a mount delayed by 8 ms, the longest recorded append took 15.4 s, although no `pread` or `pwrite` exceeded 0.7 s.
With the fix it took 2.5 s, and the number of reads fell from 206 for 71 appends to 81 for 79.

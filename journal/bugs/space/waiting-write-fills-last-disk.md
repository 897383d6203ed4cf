# The retries of a waiting write fill the last working disk

**Found by** the independent test of the attempt to fix [ENOSPC beside two failed disks](enospc-beside-two-failed-disks.md). With three nodes, 1634120 has it too.

**Symptom.** Beside two absent data disks, one write of 4 MiB stored 874 MiB on the third in 4 s. Writes got `ENOSPC` until about 25 s after the disks had returned.

**Cause**, from reading. `ChunkWriter::write_copies` retries every 20 ms with a new chunk id in a group without a working majority. Each attempt leaves a copy, which is collected after about 45 s.

**Fix.** None was tried.

**Test.** `tests/known_bugs/recovery/waiting_write_fills_last_disk.py` is an expected failure.

**Fixed.** If a majority needs members whose last write failed, the writer sends to those first, and to the others only once enough have stored the chunk.
Refusing the group by the controller's disk conditions was rejected, because an outdated condition would block writes. Reusing the chunk id became unnecessary.
The script then stored 6 MiB on the third disk, and a write succeeded 5 s after the others had returned. Its `umount` subprocess hung beside the waiting writes, so that run used the system call.
`FullRackTest.WriteThatWaitsForAMajorityDoesNotFillTheLastDisk` replaces it, and failed without the fix.

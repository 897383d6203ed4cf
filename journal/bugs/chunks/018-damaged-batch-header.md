# One damaged batch header discarded the rest of its segment, or closed the disk

- **Found by:** the independent test of redundancy, find 3.
- **Symptom:** One flipped bit or bad sector on each of three disks left a third or more of the files unreadable after a restart.
- **Cause:** Recovery took a wrong checksum for the end of the segment, and failed on `EIO`.
- **Fix:** Recovery searches page by page for the next header with a valid checksum, segment id and offset, skips unreadable pages, and has the segment verified. It still fails if no page that it tries is readable, so that a detached disk loses nothing.
- **Tests:** `ChunkStoreTest.RecoveryContinuesAfterADamagedHeader` and `RecoveryContinuesAfterAnUnreadableHeader` failed without the fix. `RecoveryDiscardsNothingWhileAllReadsFail` guards the exception.
- **Cost and limits:** The damaged header's own batch, up to 16 MiB, must come from other members. A segment that has only one page, which is bad, still closes the disk. Headers contain no secret, so file data that imitates one, with the right segment id and offset, would be accepted behind a damaged header.

**Script.** It searched for headers by a segment id of five bytes, and sometimes found none. A copy reads the id as a varint. It shows the bug in 0.3.0 and passes now.

The script also requires `healthy` within 40 s. Each retry of an unread range now makes the disk `failing` for 20 s, so one run reached it after 43 s. Every file was readable.

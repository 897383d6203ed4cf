# After a loss beyond the redundancy, reads hung and the cluster never became healthy

- **Found by:** the independent test of the operator's tools, find 9.
- **Symptom:** reads blocked, and `disk remove` waited even after all files were deleted.
- **Cause:** such a group never got successors, and there was no way to give a disk up.
- **Fix:** lost members are replaced, so the group completes when the files are deleted. `disk remove` and `node remove` take `--accept-data-loss`, after which reads return `EIO`.
  Groups with unrecoverable chunks are repaired last.
- **Test:** `HandoverTest.AcceptedLossFailsReadsAndEndsWhenTheFilesAreDeleted`. It fails if the option is ignored, and if lost members are not replaced.
- **Cost and limits:** without the option, reads still wait, because a replaced disk may return intact. Such a group blocks `safe-to-stop` until its lost files are deleted.

**Script.** It expects `EIO` without the option, and so still fails. One copy runs `disk remove --accept-data-loss` before the reads, and requires `EIO`. Another omits the option,
lets those reads wait, and requires the removal and `healthy`. Both fail in 0.3.0, which lacks the option, and pass now.

# The repetition of a killed backup left temporary files in the copy

**Found by** an independent tester (a model) of the operator's tools, in 3 of 3 runs.

**Symptom.** After a kill during the transfer, the repetition exited with 0, and the copy had `shot/.frame-3.6aFMj8`.

**Cause.** The temporary file of `rsync` stayed in the staging directory, all of which was linked into the copy.
`strace` showed the same mistake in the next step: `cp -alf` replaces a file by linking it as `CuXXXXXX` in the copy and renaming that.

**Fix.** A run discards an incomplete transfer, and continues from a complete one. It empties the list of removals before it moves the first file.
Files are renamed into place. Three further holes, from reading, were closed in the same script:

- A killed shell leaves its `rm` running beside the repetition. The processes now inherit a lock.
- The deletions could become durable before the staged data. `sync -f` now separates them. No power cut was tried.
- A run to another snapshot continued a partly updated copy. It is now refused.

| Way to put files into place | Result |
|---|---|
| `cp -alf` | Leaves a temporary name |
| `cp -al --remove-destination` | Not run: a kill leaves a path missing that both snapshots have |
| One `mv` per file, 8 at a time | 62 s for 20,000 files on a loaded machine, against 0.2 s for `cp` |
| One `mv` per directory | Chosen; 1.2 to 1.5 s for 20,000 files in 200 directories |

**A first version** transferred everything again beside a complete transfer. An independent tester (a model) showed that its repetition failed with `ENOSPC` for ever if the disk had only the documented free space,
and that `find` refuses `-execdir` if `PATH` has a relative entry.

**Tests.** `SnapshotBackupTest.RepetitionAfterAKillDuringTheTransferGivesAnExactCopy` and `PartlyUpdatedCopyIsNotUpdatedToAnotherSnapshot` fail with the former script.
In a separate run, `strace` killed the script's processes at each count of their renames, links, removals and other changes. All 62 repetitions gave an exact copy.

**Remains.** The script of f4194b65 still leaves these files. They are made by its other programs, on a file system that `reelfs` never sees.

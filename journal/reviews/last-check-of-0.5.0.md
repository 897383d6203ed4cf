# The last check of release 0.5.0

By an independent tester (a model), on unchanged `-O1` builds of bc837711, 2f80f2ae and c1e20053; the last two have the same `src`. Load average: 23 to 174.

## Histories

Five histories of 90 to 120 s ran on bc837711, and five on c1e20053. None lost data, and all 148 planted violations were detected. **Both sets exited with 1**, each in its `promise_check` history.

1. **Availability, bc837711.** An `lstat` took 33 s and a path walk 24 s, in directories that other clients kept moving; the limit is 12 s. Both began before the sustained partition and ended during it. Side by side, with only sustained faults, 2f80f2ae had 15 reports (up to 37 s), and a2f82ce0 had 28 (up to 83 s). Without network faults a rename took 15 s. This suggests queueing under overload; the cause is not established.
2. **A wrong error, c1e20053.** `RENAME_NOREPLACE` gave `EEXIST` instead of `ENOENT`, while another mount made the same rename. `docs/linux-limits.md` describes this.

The two relaxed rules excused nothing in these ten histories.

- **A refusal beside a mount's failed lock call of over 2 s** is too loose. It does not verify an undone grant, so two slow, wrong refusals excuse each other. The rule against two holders is unchanged.
- **`<inode N>` in `locks`** is acceptable, because the promise concerns the locks. It counts without comparing inode numbers, so another file's lock could hide an omission.

## Finds

On Linux 6.18, beside write-back of a dirty mapped last page, new bytes become zeros although `fsync` succeeds. Both controls without write-back passed. Both are remainders of a bug of a2f82ce0.

| Extending write | Wrong files, 2f80f2ae | 184c3373 | a2f82ce0 |
|---|---|---|---|
| 1,000 bytes, with a concurrent mapped store inside its range | 27 of 34 | 0 of 33 | Not run |
| The same with 2.2 MB | 25 of 28 | 0 of 25 | 16 of 17 |
| `RWF_APPEND` of 1.1 MB | 11 of 13 | 12 of 13 | 15 of 17 |

The first two returned with 945428ab, whose `differs_only_by_zeros` also compares the bytes below the old size.

## What passed

- The append after a loss mark, reclamation and removal beside NFS opens, and reserved server names: twice each.
- 3c9aa7e9: its case in 48 files, eight other forms in 105, and 2,612 fuzzed operations on 6.18 without a hang.
- 184c3373: 1,177 truncations on Linux 6.1, 6.18 and 7.3; not shown to fail without the fix.
- d5e239da: 324 io_uring cases, of which a2f82ce0 failed 36.
- e26c3d9e: 367 listings of 30,000 names, 40 at once, beside replacing renames.

## Not tried, and leads

No idle machine, optimized candidate, or daemon without root. One `mount --restart` gave up because requests ran for 20 s; the next succeeded.

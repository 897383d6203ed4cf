# `status` failed once after the merges of an upgrade (not reproduced)

- **Found by:** `scripts/check-upgrade 36108cc 3 3` at bc4610e, on a machine with a load average of 25 to 95.
- **Symptom:** the single `status`, 9 s after the last merge, exited with a nonzero code. No client saw an error, no server logged a warning at that time, and the cluster was healthy after a restart.
- **Cause:** unknown, because the script discarded the output. It now keeps `status.txt`.
- **Repeats:** two runs with 60 samples of `status` at that point were always healthy, and passed. All three cases of the script passed at a35c2d8. That does not explain the failure, and nothing was fixed.

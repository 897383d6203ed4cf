# `safe-to-stop` approved draining disks that were still needed

- **Found by:** the independent test of the operator's tools, find 2.
- **Symptom:** two approved disks and one failure left files unreadable, and `status` said only `degraded`.
- **Cause:** the check examined only the groups of which the disk was a member, and a drain makes it a leaving member at once. `status` counted empty successors as serving.
- **Fix:** the check includes leaving members, for disks, nodes and merges. `status` counts a successor only once it is complete.
- **Test:** `HandoverTest.DrainingDiskIsNotSafeToStopBeforeItsChunksAreCopied`, which failed before the fix.
- **Cost and limits:** other leaving members do not count as copies, so the check can refuse more than necessary.

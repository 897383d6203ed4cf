# Staggered disk failures stopped a rebuild for ever

- **Found by:** the independent test of the operator's tools, find 1.
- **Symptom:** after three failures, of which at most two overlapped, 4+2 groups were never rebuilt.
- **Cause:** handovers finished only for a whole group, and an index counted as lost while its first leaving member was, even with a complete successor.
- **Fix:** each index finishes by itself, and a lost member is replaced as long as any holder of its group answers. The map format is unchanged, so stuck groups continue after the upgrade.
- **Test:** `HandoverTest.StaggeredDiskFailuresWithinTheRedundancyAreRebuilt`, which failed before the fix.
- **Cost and limits:** groups beyond their redundancy get successors too. Those do not count toward the limit on moves, and retry with a delay.

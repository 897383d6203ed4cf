# A hung data disk was never rebuilt

- **Found by:** the independent test of repairs, find 1.
- **Symptom:** minutes after the disk became dead, no successor had received anything.
- **Cause:** a disk read the new map only when its queue of groups was empty. Each group that differed from the hung disk cost a timeout, and the digest poll refilled the queue sooner.
- **Fix:** the queue is updated after every pass, and a faulty node gets one call timeout per pass unless it yields missing chunks. A disk that alternates between stalled and slow no longer restarts its dead timeout.
- **Test:** `HandoverTest.HungDiskThatDiffersInManyGroupsIsRebuilt`, which failed before the fix.
- **Cost and limits:** a very slow disk is compared in a few random groups per pass.

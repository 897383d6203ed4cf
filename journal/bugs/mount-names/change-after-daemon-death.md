# A change could apply after its mount's daemon had died

**Found by** reading, during [an earlier fix](011-killed-change-other-mount.md).

**Symptom.** The call failed at the daemon's death, and its job exited. A node that had read the request could apply it later, over the work of the job's successor.

**Cause.** Only the daemon knew which changes were unanswered.

**Fix.** The client keeps the fence of each unanswered change in shared memory: the request without an effect that follows a cancelled change, and takes its slot's next sequence number.
If one is left at the daemon's death, the supervisor runs the program again to send them, and aborts the connection afterwards. Meanwhile it answers new calls with `ENOTCONN`,
except `close` and `fsync`, because a buffered write can be among the changes.

**Rejected.** Ending the session. It would release the locks of running processes at once, and wait for every shard, where a fence needs one and no change of the nodes.

**Test.** `MountDeadDaemonTest.JobExitsOnlyAfterItsChangeIsFenced` failed before the fix. `FenceTableTest` sends the fences of an export's client from another process.
Two tests required a job to exit while its shard was unavailable, which is the bug, and now wait for the job after the shard has returned.
One of them, `NoStartedChangeAppliesAfterTheDaemonHasDied`, also took a change for late that the log had ordered before the successor's. It now checks that the file does not change after the job's exit.
No test has shown a late change on real processes, because that needs a node to pause between reading a request and logging it.

**Cost.** Each change is encoded once more. If the daemon dies with an unanswered change, its running calls, `close` and `fsync` wait for that change's shard, for at most 5 minutes.

**Still open.** A change can apply late after that time, after `umount -f` or a stop of the daemon during an outage, and if the supervisor dies too or the config file cannot be read.

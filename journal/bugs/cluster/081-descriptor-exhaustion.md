# Connections took every descriptor

- **Found by:** the independent stress test, finds 5 and 6.
- **Symptom:** With a limit of 1,024 descriptors, 1,100 idle NFS connections caused `EIO` for intact data, exits of nodes, and data disks that stayed closed.
- **Cause:** Listeners accepted without a reserve, and `EMFILE` counted as an I/O error of the disk.
- **Fix:** A node closes a new NFS connection when 5/8 of its descriptors are in use, and any other at 3/4. From 1/2 on it caches no further segment files. `EMFILE`, `ENFILE` and `ENOMEM` are transient for chunk reads and the label poll.
- **Tests:** Both cases of `DescriptorLimitTest`, which failed without the fix.
- **Second fix:** Native clients at the limit kept other nodes from connecting. A client's connection is now closed after its handshake from 5/8 on. `TlsNetworkTest.ClientsLeaveDescriptorsToTheConnectionsOfNodes` failed without that.
- **Third fix:** The log and RocksDB ended the process if they themselves got `EMFILE` or `ENFILE`. The log now retries as on a full disk, and RocksDB's opens wait, except during startup. The disk counts as stalled meanwhile.
  `SegmentedLogTest.WriteWaitsForTheDescriptorOfANewSegment` and `MonitoredEnvironmentTest.FlushWaitsForADescriptor` failed without that.

**Script.** It stopped when a node reset a connection before `connect` had returned. A copy continues the burst. It shows the bug in 0.3.0 and passes now.

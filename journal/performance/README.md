# Performance

Profiles, rooflines and each change's own gain. The figures are those of their time; [the manual](../../docs/benchmarks.md) has the current ones.

- [Background work that grew with shards times home shards](background-fan-out.md)
- [Cold listings and snapshot diffs](cold-listings.md)
- [The baseline](baseline.md)
- [Fitting CI into 90 minutes on two cores](ci-time.md)
- [A launch with a cold cache](cold-launch.md)
- [The first task of a mount, and a task after idleness](first-task.md)
- [The floors for file data](data-floors.md)
- [Sending to the leader against forwarding](direct-routing.md)
- [The stalls of faults, splits and overload](failover-stalls.md)
- [Failover storms and overload](failover-storms.md)
- [Faults and overload under the farm](farm-faults.md)
- [The farm at the studio's size](full-size.md)
- [The release candidate at the studio's size](full-size-release.md)
- [The farm on real mounts](farm.md)
- [The speed of file data](file-data-speed.md)
- [The packets of five voters](follower-batches.md)
- [Hot reads: a congestion collapse, and reads that all went to the leader](hot-reads.md)
- [Background work that follows changes](idle-load.md)
- [100 million files and 1,000 nodes](large-clusters.md)
- [Large frames and small writes](large-frames.md)
- [Long runs](long-runs.md)
- [Server CPU, and the causes of the slow seconds](metadata-cpu-and-tail.md)
- [The tail and the lone request](metadata-latency.md)
- [The speed of the metadata path](metadata-speed.md)
- [The packets of 9,500 mounts: forwarding against direct connections](mount-connections.md)
- [The CPU time of a mount per call](mount-cpu.md)
- [Refills on a saturated machine, and the path of a publish](refills.md)
- [The requests of a warm task](warm-task-requests.md)
- [Listings and renames through a mount](mount-requests.md)
- [Speed through the mount](mount-speed.md)
- [Benchmarks and the checker over NFS](nfs-benchmarks.md)
- [The farm over NFS: what Linux sends, and what it can reach](nfs-reads.md)
- [Runs on one machine](one-machine.md)
- [The latency of a publish](publish.md)
- [The serial round trips of a publish](publish-round-trips.md)
- [The rate of publishes and creates in one directory](publish-rate.md)
- [The requests of `tar x`, `cp -a` and `rsync`](file-copies.md)
- [The figures of releases 0.2.0 to 0.4.0](release-figures.md)
- [The runs of release 0.5.0](release-0.5.0.md)
- [Scaling from 6 to 48 nodes: fewer packets](scaling.md)
- [Runs on separate machines](separate-machines.md)
- [0862b8d and the peers on `task`, and `farm` as a studio runs it](task-baseline.md)
- [The kernel cache beside the peers, on a busy machine](task-peers.md)
- [Stalls of a partly connected node and of a planned restart](fault-stalls.md)
- [The lookup before a create without `O_EXCL`](assumed-miss.md)
- [The getattr after the lookup of a file (built and reverted)](getattr-after-lookup.md)
- [A first launch on a slow network](slow-network-launch.md)
- [Compaction under creates and deletions](tombstone-compactions.md)
- [Creates and deletions beyond a hot directory's capacity](hot-directory-overload.md)
- [What the last fixes of 0.5.0 cost](cost-of-the-fixes.md)

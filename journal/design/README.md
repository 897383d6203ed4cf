# Design decisions

One file per mechanism: the problem, the options with their numbers, and the choice.

- [Limiting a client to its export and its sessions](access-control.md)
- [POSIX ACLs](acls.md)
- [One authorizer, and one NFS handle per inode](authorizer.md)
- [Each NFS export is a file system again](nfs-file-system-per-export.md)
- [The case-folded name hash](case-folded-name-hash.md)
- [The cache of export membership](export-cache.md)
- [A writer's lease on its new file](writer-lease.md)
- [Finding rewritten data after a forced recovery](chunk-labels.md)
- [Reclaiming space while faults continue](chunk-reclamation.md)
- [Chunk replication, repair and collection](chunk-repair.md)
- [Fairness between clients](client-fairness.md)
- [Clients that start together, and keep-alives under overload](client-arrival.md)
- [Chunk store: segments, index and the write path](chunk-store.md)
- [Client failover, write buffering and listings](client-failover.md)
- [Chunk groups by disk, and repair by the whole cluster](cluster-repair.md)
- [The codec is derived from C++ types](codec.md)
- [One node per machine](data-disks.md)
- [Changes that are in the history, but not in the tree](deferred-changes.md)
- [When and how a directory splits](directory-splits.md)
- [One condition per disk](disk-condition.md)
- [Erasure coding](erasure-coding.md)
- [A cluster feature version](feature-version.md)
- [File content: an inline prefix, extents in block rows, and a two-epoch fence](file-content.md)
- [File times under wrong clocks](file-times.md)
- [Five voters: the controller's part](five-voters.md)
- [Floating addresses without consensus](floating-addresses.md)
- [Checking the tree while it changes](fsck.md)
- [Full disks](full-disks.md)
- [The FUSE mount](fuse-mount.md)
- [Checks of the package, upgrades and credentials](installation.md)
- [Joint elections](joint-elections.md)
- [Fewer FUSE requests per call](kernel-attribute-cache.md)
- [Letting the kernel cache directories and symbolic links](kernel-cache.md)
- [Recognizing system calls when the kernel caches their walks](cached-walks.md)
- [Names in the kernel's cache](kernel-name-cache.md)
- [Permission checks in the kernel](kernel-permissions.md)
- [The leader evaluates, the log carries row writes](leader-evaluated-writes.md)
- [Finding a shard's new leader](leader-search.md)
- [Leases: long-lived keys under one lease per session](leases.md)
- [The directories of an inode's links](link-directories.md)
- [Listings beside renames](listings.md)
- [Verifying every answer without slowing the load generator](load-generator.md)
- [A lock covers the other files of its mount](lock-covers-other-files.md)
- [A lost lock stays in force on its mount](lost-locks.md)
- [flock across protocols](locks-across-protocols.md)
- [A node's memory limit](memory-limit.md)
- [Monitoring without a cost on the request path](monitoring.md)
- [What a mount knows about its callers](mount-callers.md)
- [The kernel's view of a moved directory](moved-directories.md)
- [The clients of macOS and FreeBSD](nfs-bsd-clients.md)
- [NFS resends use the shards' request records, not a replicated reply cache](nfs-exactly-once.md)
- [Callbacks, listings, groups and NFSv4.2](nfs-extensions.md)
- [Restarting the daemon of a mount](mount-restart.md)
- [The supervisor of a mount, and the guard against a suspend](mount-supervisor.md)
- [The NFS mount options that `export add` prints](nfs-mount-options.md)
- [NFS opens: one commit, and four round trips per frame](nfs-opens.md)
- [Open files of a mount: publication, expiry and memory](open-files.md)
- [Checking a directory's parent in the path walk](parent-in-path-walk.md)
- [Placement, bootstrap and the controller](placement.md)
- [Packages for Rocky Linux 8 and 9 and Ubuntu 22.04](portable-packages.md)
- [Failure detection and elections in Multi-Raft](raft-liveness.md)
- [Replicas on restored and empty disks](raft-rollback.md)
- [The real runtime](real-runtime.md)
- [Request records stay where they were written](request-records.md)
- [The release of RocksDB, and the soak test](rocksdb-release.md)
- [The replicated row store](row-store.md)
- [How a caller learns that its peer has failed](rpc-failure-detection.md)
- [Sessions: expiry in ticks, whole-set broadcasts, and report rounds](sessions.md)
- [The shared Raft log](shared-log.md)
- [The size of the log](log-size.md)
- [The design of the simulation and the checker](simulation.md)
- [Early release of leases after a gateway's failure](early-lease-release.md)
- [Planned restarts, and nodes that delay their callers](node-demotion.md)
- [Nodes that work but are slow](slow-nodes.md)
- [Snapshots](snapshots.md)
- [One admission point for space](space-admission.md)
- [Which losses of mapped stores a daemon can remove](stores-to-mappings.md)
- [Rolling upgrades start at release 0.4.0](supported-upgrades.md)
- [The workload `task`](task-workload.md)
- [Transactions: plans of checks and effects](transactions.md)
- [Trash](trash.md)
- [Usage and quotas](usage-and-quotas.md)
- [Importing a tree](import.md)
- [Loss marks](loss-marks.md)
- [A lost lock fences its whole mount](mount-fence.md)

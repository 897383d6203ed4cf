# Bugs of full disks

**Invariants.** A full cluster still accepts the changes that free space. `ENOSPC` means that live data fills it.

**Rejected.** [Admitting writes for groups without a working majority](enospc-beside-two-failed-disks.md) filled the last disk. [Raising the rack limit only when full](shared-machine-voters-exhaust-reserve.md) exhausted reserves.

- [A full disk did not repair a damaged copy](044-full-disk-repair.md)
- [Removing small files in a full cluster with a snapshot stopped every node](069-deletion-in-full-cluster.md)
- [One dead machine made the encoder fill the cluster](071-encoder-fills-cluster.md)
- [A disk without free inodes made its node allocate memory without a bound](080-inode-exhaustion.md)
- [Deleted space never returned on small full disks](099-small-full-disk.md)
- [Overwritten data stayed allocated](100-overwritten-data.md)
- [One machine in a second rack filled the cluster](101-second-rack-fills-cluster.md)
- [A compaction needed more than a small disk's reserve](compaction-exceeds-reserve.md)
- [Nodes that restarted every few seconds flushed no deletion](deletions-stay-unflushed.md)
- [A drain or a rebuild filled one rack, and so the cluster](drain-or-rebuild-fills-cluster.md)
- [A leader change could reclaim an open file that had been an `O_TMPFILE`](duplicate-orphans.md)
- [One full disk gave `ENOSPC` just after a restart](enospc-before-first-report.md)
- [`ENOSPC` beside two silent nodes and a full one](enospc-beside-silent-nodes.md)
- [`ENOSPC` beside two failed data disks and a full one](enospc-beside-two-failed-disks.md)
- [`ENOSPC` with five copies in two racks](enospc-with-five-copies-in-two-racks.md)
- [Very fragmented files stopped a shard's reclamation](fragmented-orphans-stop-reclamation.md)
- [A removed file kept its space](held-file-is-not-reclaimed.md)
- [Mode changes hang a full cluster without snapshots](mode-changes-exhaust-reserve.md)
- [A move off a full disk can fill the last disk with space](move-fills-last-disk.md)
- [Five copies in unequal racks had a capacity of 0](no-capacity-in-unequal-racks.md)
- [Rebuilds and compaction gave `ENOSPC` in a cluster with space](rebuild-wastes-space.md)
- [Removing the file that had filled the cluster freed nothing](removal-frees-nothing-in-full-cluster.md)
- [The 16th recovery stopped the reclamation of removed files](report-rounds-wrap.md)
- [Voters on full nodes used up their reserves](shared-machine-voters-exhaust-reserve.md)
- [Shrinking small files hung a full cluster](shrinking-exhausts-reserve.md)
- [Copies of inodes for a snapshot exhaust the reserve](snapshot-copies-exhaust-reserve.md)
- [An NFS open succeeded for a reclaimed file after a node's clock had stopped](stopped-clock-reclaims-open-file.md)
- [Trimming truncated inline rows exhausted the reserve](trim-exhausts-reserve.md)
- [Truncated data is not freed while a node is down](truncated-space-waits-for-dead-node.md)
- [A truncation got `ENOSPC` in a full cluster](truncation-in-full-cluster.md)
- [The retries of a waiting write fill the last working disk](waiting-write-fills-last-disk.md)
- [A full voter exhausts its disk while the cluster has space](full-voter-exhausts-its-disk.md)
- [A full cluster reports space that its deletions then use](full-cluster-reports-space-that-deletions-use.md)
- [Writes to small metadata disks do not finish (open)](writes-to-small-disks-do-not-finish.md)
- [An absent node beside a full disk expired the whole trash](absent-node-expires-trash.md)
- [`ENOSPC` waited for the write rate](enospc-waits-for-the-write-rate.md)
- [The snapshot of a learner took its disk's margin](learner-takes-the-margin.md)
- [`df -i` shows twice the number of inodes](df-doubles-inodes.md)
- [The encoder took all space that appeared on the data disks](encoder-refills-data-disks.md)
- [Writes in a full rack waited for moves that could not happen](forecast-counts-impossible-moves.md)
- [A full cluster refused the mark of a lost write](full-cluster-refuses-loss-mark.md)
- [A leader with an old map deleted files by the previous retention](old-map-empties-trash.md)
- [Files that no snapshot had could not be removed below the margin](removal-of-new-file-refused.md)
- [A `chmod` waited 15 s behind one large change](small-changes-wait-behind-large-ones.md)
- [A trash of a few bytes delayed `ENOSPC` by minutes](small-trash-delays-enospc.md)
- [Truncated space did not return with one of three nodes down](truncation-waits-for-third-node.md)
- [Voters left small disks too late, and new data used their margin](voters-leave-too-late.md)
- [The 30 s below the margin used the space of the compaction](grace-period-spends-the-margin.md)
- [Each new leader copied another large row at once](new-leaders-repeat-large-copies.md)
- [A move within a quota caused `EDQUOT`, or suspended the quota](quota-follows-moves-slowly.md)
- [A quota refused an overwrite in a file that begins with a hole](quota-refuses-overwrite.md)
- [Removals under a snapshot starved the reclamation, and then got `ENOSPC`](removals-starve-the-reclamation.md)
- [With a trash, a full cluster took 5 minutes to report `ENOSPC` (partly fixed)](trash-delays-enospc.md)
- [Read-only NFS opens stopped the reclamation beside a nearly full disk](nfs-opens-starve-the-reclamation.md)

# A removed open file does not outlast the expiry of an NFS machine

**Found by** an independent tester (a model) of the NFS front end, find 7.

**Symptom.** A machine expired while a program used a file from `tmpfile`. After its return, `pread` gave `EIO`. In 0.4.0, the file lasted as `.nfsXXXX`.

**Cause.** Since the server [preserves removed files](nfs-fstat-of-removed-file.md), only the open held the inode.

**Fix.** Before it reclaims an inode that NFS has created, a shard already asks the creator's home shard. From feature version 5 it adds whether that client has also removed the file.
If so, the machine's row in the reclaim table holds the inode, until the machine has reclaimed and closed it, or for seven days.

| Option | Why not |
|---|---|
| Every row holds its inode | The deleted output of each crashed job would keep its space for seven days, and each report round would list all rows. |
| The purge asks each inode's shard for its remover | A machine's recovery would wait for every unavailable shard. |
| Release the files whenever the write rate is limited | The script then failed, because every disk with less than 4 GiB free has such a limit. |

**Tests.** `NfsReclaim.RemovedOpenFileOutlastsAnExpiry` was an expected failure. `OnlyATemporaryFileIsKeptAndOnlyUntilTheTimeout` checks the bound. The script passes.

**Cost.** The temporary files of a machine that crashes keep their space for seven days, and nobody can list or delete them. So they are released when less than 2% of the cluster is free, or a metadata disk is below its margin.
One more row is read for each orphan that NFS has created.

**Remains.** A removed file is still lost if the machine had locked it, had it open only for reading, or had not both created and removed it before its first expiry.

# NFS `open(O_CREAT)` got `ESTALE` while its name was replaced

**Found by** the independent test of NFS, find 12.

**Cause.** The inode that the create had found lost its link before its attributes were read.

**Fix.** An OPEN by name opens and retains that inode. If it is already reclaimed, NFS4ERR_DELAY makes the client repeat the OPEN.

**Test.** `NfsOpen.CreateOpensTheFileThatItFoundAlthoughThatIsReplacedMeanwhile` failed without the fix. The script passes.

# Opening the FIFO of another machine over NFS gave `EIO`

**Found by** the independent test of NFS, find 13.

**Cause.** Linux 6.1 has no case for NFS4ERR_WRONG_TYPE. **Fix.** OPEN of a special file gives NFS4ERR_SYMLINK, after which Linux looks it up and opens it locally.

**Test.** `NfsOpen.SpecialFileGetsTheStatusAfterWhichLinuxOpensItLocally` failed without the fix. The script passes.

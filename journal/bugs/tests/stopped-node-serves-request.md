# A node served a request after the test had stopped it

**Found by** repeating `MountBlockedJobTest.NoUnreadChangeAppliesAfterTheDaemonHasDied`, which failed 3 of 58 runs at a load of 90: the file was removed.

**Probable cause.** The job sent `SIGSTOP` to the node and at once made its call. A process stops only when one of its threads is scheduled to take the signal, so a lane could still read and commit the removal. That was not traced.

**Fix.** The job waits until every thread of the node is stopped.

**Still eased.** Since 98acd276 the test closes the file first, because the daemon of an open file's removal does not exit on Linux 6.18. The open file should be tested again on kernels without that hang.

# NFS COPY ran twice, or finished over newer data

**Found by** the independent test of NFS, finds 1 and 2.

**Cause.** The input of COPY is not in the request. A resend read the source again, and could stop without reaching the records of the first execution.

**Fix.** COPY is deleted and answered with NFS4ERR_NOTSUPP. Linux then copies with READ and WRITE (`nfs4_copy_file_range`).

**Test.** `NfsRecordedOutcome.CopyIsLeftToTheClient` failed without the fix. `NfsMountTest` compares a copy by the kernel client.

**Cost.** Copied data crosses the network to the client and back.

**Script.** It drops the reply to a COPY that has run. If COPY is refused, a copy of it drops the reply to the WRITE that Linux sends instead. It shows the bug in 0.3.0 and passes now.

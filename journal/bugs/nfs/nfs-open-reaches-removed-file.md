# An open through a second NFS mount writes into a removed file

**Found by** reading the [rule for reopening](nfs-fstat-of-removed-file.md). An independent tester (a model) of the NFS front end reproduced it in 16 to 19 of 20 rounds.

**Symptom.** One mount removed a file that a second mount of the machine had open and cached. Of two simultaneous opens of the name there, one wrote into the removed inode.

**Cause.** The server refused an owner's first open of the removed inode, and took the second for Linux's repetition of an open through `/proc`.

**Why no rule is exact.** `REMOVE` names no mount, and `nfs4_file_open` sends the same `OPEN` for a cached name and for `/proc`. knfsd admits both, and [always loses that write](../../reviews/linux-controls-nfs.md).

**Fix.** From feature version 5, an open for writing must meet two more conditions:

- The machine still has the file open for writing, as a temporary file is. That decides the script's case.
- Its owner was refused twice. `do_filp_open` sends an open through `/proc` three times. The second refusal is delayed by 250 ms, and also applies to each open that arrives meanwhile.
  The first has made Linux drop the name, so only a thread that found the name earlier and then stalled for that time is admitted wrongly.

Refusing every open for writing would be exact, but would break each program that is given `/dev/fd/N` of a temporary file as its output.

**Test.** `NfsOpen.ConcurrentOpensForWritingDoNotReachARemovedFile`. The script passes: 0 of 20.

**Cost.** A user's first reopening of a removed file for writing takes 250 ms. It gives `ESTALE` if the machine has the file open only for reading, or if a concurrent mount or rename has cost Linux its first attempt.

**Remains.** The stalled thread above (`KnownIssueStalledOpenForWritingDoesNotReachARemovedFile`). A simultaneous open for reading can still read the removed file, as a mount that caches names may.

# Two cloned NFS clients never finished their mounts

**Found by** the independent retest of [cloned host names](047-nfs-cloned-host-name.md).

**Symptom.** Beside a third machine with the same name and address and an open file, both still waited after 130 s.

**Cause.** Each EXCHANGE_ID ended the other machine's unconfirmed record, which restarted its wait.

**Fix.** A record that waits for an earlier client is replaced only by one with the same boot verifier.

**Test.** `NfsLockState.WaitingCloneSurvivesTheMountOfAnother` failed without the fix. The script passes.

# Cloned machines behind a proxy run requests twice

**Found by** an independent tester (a model) of the NFS front end, find 2.

**Symptom.** Two machines with one host name and one source address published frames without a fault. In 30 s, 438 of 1,227 exclusive creates of unused names gave `EEXIST`.

**Cause.** The [fix for cloned host names](047-nfs-cloned-host-name.md) spared only a client that had opens at that instant. Each machine's `CREATE_SESSION` ended the other's client.
A request that had run then got `NFS4ERR_BADSESSION`, and Linux repeated it under the request id of a new client.

**Fix.** `CREATE_SESSION` never ends a client without opens. It blocks nobody, and expires after 120 s.
Its end had also fenced the late requests of a real earlier boot. Two rules replace that, and both only make a running clone repeat a request that has not run:

- A client's first session advances the connection epoch of every other boot with its owner and address, and waits for the fences of their announced mutations.
- An `OPEN` that would truncate an existing file gets `NFS4ERR_DELAY` if it is over 5 s old. It is the only destructive request that is not announced and needs no open.

| Option | Why not |
|---|---|
| End the client after a silence | A machine that is cut off is silent too, and is the one that has unanswered requests. |
| Wait for 85 s, as for a client with opens | Every mount after a crash would wait. |

**Tests.** `NfsClonedMachine.ResendGetsItsFirstReplyAfterTheMountOfAClone` fails without the fix. The two other tests of that suite passed before, and check the two rules.

**Cost.** A first session commits one row for each such boot, and a running clone then repeats its next destructive request. `reelfs sessions` lists a crashed machine's earlier boot for 120 s.
RFC 8881 ends that client at once, so [two tests of pynfs](../../reviews/outside-suites.md#pynfs-after-the-fixes-of-expiry-and-clones) now fail.

**Remains.** A clone that has opens and is silent for 85 s is still ended.

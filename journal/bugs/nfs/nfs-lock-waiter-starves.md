# An NFS lock waiter starved beside two native mounts

**Found by** the independent retest of NFS, find 3: 2 turns in 30 s, against about 280 for each mount.

**Cause.** Since the server no longer keeps a blocked LOCK, an NFS waiter needs a callback and a commit before its request reaches the inode's shard. A native request always came first.

**Fix.** The shard's leader reserves a released lock in memory for the first waiter, until its request or for 100 ms. Conflicting waiters are not answered meanwhile, and a conflicting native request waits for an NFS reservation.
A reservation changes no result, and never delays an NFS request, so a killed waiter gets no lock.

**Tests.** `NfsLockReservation.NotifiedWaiterPrecedesANativeRequest` failed without the fix. `LockWaiterTest.WaitersAreAnsweredInTheOrderOfTheirRequests` was added with it.
The script passes: 179 turns against 202 and 201, with waits of at most 0.4 s.

**Cost.** A killed NFS waiter delays a native request, also a nonblocking one, by up to 100 ms.

**Remains.** A waiter loses its position after each poll of 1 s, and its turn if it needs more than 100 ms (`KnownIssueDistantWaiterGetsTheLock`).
A longer reservation would delay native requests for each killed waiter, and would not help against NFS requests, which no reservation delays. It was not tried.

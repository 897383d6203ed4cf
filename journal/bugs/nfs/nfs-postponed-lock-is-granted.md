# A granted NFS lock was answered with `NFS4ERR_DELAY`

**Found by** a review (by a model) of the [size refresh](nfs-lock-holder-zeroes-page.md), and reproduced in the simulation. No release has it.

**Symptom.** A node fails after the inode's shard has granted a lock on a whole file, and a writer without a lock changes the size. If another request of the machine waits, as is usual after a failure, the resend gets `NFS4ERR_DELAY`.
A signal ends Linux's wait after that status. The home shard has no record of the lock, so it outlasted the process and the `CLOSE`, until the machine unmounted.
A non-blocking request for a lock that another machine held also waited, instead of failing at once.

**Cause.** The node decided to postpone the refresh before it sent the request for the lock, and did not record that decision. Two executions of one request could thus differ.

**Fix.** The node only passes on that a request waits. The inode's shard decides in the recorded step of the grant, after its search for a conflict. The node's own comparison of the sizes is deleted.

**Tests.** `NfsSizeRefresh.ResendOfAGrantedLockIsNotPostponed` and `ConflictIsReportedInsteadOfAPostponement` fail without the fix.

**Cost.** Each postponement is a commit instead of a read. `SetLockRequest` has one more field, from feature version 5.

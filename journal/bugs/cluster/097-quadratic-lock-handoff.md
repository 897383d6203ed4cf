# Handing a lock to its waiters, and `reelfs locks`, took quadratic time

**Found by** the independent stress test, finds 13 and 14.

**Symptom.** 800 processes that each took one `flock` finished 127 turns in 40 s. `reelfs locks` printed nothing for 60 s with 8,000 locked frames in one directory.

**Cause.** Every waiter tried again after each release, and each refusal was a logged request. The command searched the directory once per inode.

**Fix.** Of the waiters that exclude each other, the shard answers one per read of the locks. The others wait for the next release or the end of their poll.
Of a session's equal blocked requests, the client sends only the oldest, unless their owner already has a lock of the file.
`PathResolver` scans a directory at most once per second, remembers each inode's bucket, and reads only that bucket.

**Cost.** If the answered waiter has died, the others notice the free lock up to 1 s later.

**Test.** `OpenFileTest.OnlyTheOldestOfEqualBlockedRequestsIsSent` fails without the queue of the client.
`LockWaiterTest.ReleaseAnswersFewOfTheWaitersThatExcludeEachOther` and `PathResolverTest.FilesOfOneDirectoryShareAScanAndFollowRenames` failed before the fix. The report's two scripts pass.

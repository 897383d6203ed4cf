# Concurrent listings grew a mount without a bound

**Found** as the remainder of [bug 96](096-directory-descriptors.md).

**Symptom.** 200 processes read the first entry of a directory of 70,000 at once. The daemon's peak was 3,987 and 3,990 MiB in two runs.

**Cause.** A batch counted against the limit only when it was complete, and each listing was fetching one.

**Fix.** A client's running fetches share a budget of four full batches. Beyond it, a batch ends after its current page. The peak was then 244 and 243 MiB, and the run took 2 s instead of 12.
Waiting for the budget was rejected: a fetch from an unavailable shard would block the listings of other directories.

**Test.** `ListingBatchTest.BatchEndsAtTheBudgetOfConcurrentListings`.

**Cost.** Such listings have more boundaries between batches, at which [a name that is replaced twice](105-listing-two-names.md) can repeat an inode number.

**Remains.** Each listing keeps a page while it fetches, and the set of the links that it has returned. When the 200 processes listed the whole directory, the peak was 963 MiB, against 1,029 before.
By reading, that is the metadata cache, which stores pages for each starting cookie, and memory that jemalloc has not returned yet.

## The directories below an export

The known issues also said that the daemon keeps a capability for every directory that it has seen. `CapabilityTable` evicts those of directories too.
With `--cached-inodes 20000`, the unchanged daemon had 93 MiB after 500,000 new directories, and 102 MiB after 1,500,000. The statement was removed.

# Concurrent listings evicted each other's read-ahead

**Found by** the independent retest of the mount's names, find 2.

**Symptom.** 20 interleaved listings of 20,000 entries received 412 MB in 24 s.

**Cause.** The memory limit of bug 96 freed a whole batch of bug 105, and the next reply of 4 KiB read all of it again.

**Fix.** After each release, a listing reads a quarter as many entries ahead, and at least one page. The same listings receive 25 MB in 2 s.

**Test.** `SessionTest.ListingReadsLessAheadAfterAReleaseUntilItRestarts` fails without the reduction. The script passes.

**Cost.** Such a listing has more boundaries between batches, at which a replacing link can appear under two names. Beyond 256 active listings, each
reply can still read one page.

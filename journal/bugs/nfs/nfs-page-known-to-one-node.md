# An NFS listing had a renamed entry twice after a single failure

**Found by** `promises_hold`, in one of three runs, and by the independent retest of NFS.

| How it showed | Cause | Fix |
|---|---|---|
| A node was cut off just after it had read a page | It returned the page although no other node had recorded its links | It reads the directory again, which needs a majority, and then repeats the calls |
| One node returned during the listing, and the first node restarted | Their two empty tables were the quorum | All three nodes filter each page |

**Tests.** `NfsListing.RenamedEntryIsListedOnceIfTheFirstNodeIsCutOffAtAnyTime` and `RenamedEntryIsListedOnceAfterASecondNodeReturnsAndTheFirstFails` failed without their fixes. The retest's script passes.

**Cost** (not measured). One more call per page of a listing with several pages. While two of the three nodes are unreachable, each page costs a second read,
and up to 2 s per node that the controller does not list as silent.

**Still open.** Such a page is returned if the second read succeeds, because five voters must serve after two failures. See also [bug 106](106-nfs-listing-two-names.md).

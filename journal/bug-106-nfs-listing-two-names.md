# An NFS listing showed one entry under two names (partly fixed)

**Found by** the independent tests of NFS, find 16, and of histories, K2.

**Cause.** Each node kept its own table of the links of a listing, and the pages came through several nodes.

**Fix.** The cookie verifier names the node of the first page, and other nodes have it filter their pages.

**Test.** `NfsListing.RenamedEntryIsListedOnceIfPagesAlternateBetweenNodes` failed without the fix. **Cost.** One call per such page.

**Still open.** The table is lost with that node (`NfsListing.KnownIssueRenamedEntryIsListedOnceAfterTheFirstNodeFails`). Logging it would cost a commit of all links per page, and was not tried.
Linux keeps one verifier per directory, so a second listing replaces that of the first. Telling them apart needs an id in the cookie, whose 63 bits are all used by the name hash.

# An NFS listing showed one entry under two names (partly fixed)

**Found by** the independent tests of NFS, find 16, and of histories, K2.

**Cause.** Each node kept its own table of the links of a listing, and the pages came through several nodes.

**Fix.** The cookie verifier names the node of the first page, and other nodes have it filter their pages.

**Test.** `NfsListing.RenamedEntryIsListedOnceIfPagesAlternateBetweenNodes` failed without the fix. **Cost.** One call per such page.

**After the failure of that node.** A second node, in another rack if possible, now filters every page of a listing that has several. `NfsListing.RenamedEntryIsListedOnceAfterTheFirstNodeFails` failed without that.
It costs one more call per such page, and the table's memory on both nodes.
A simulated listing then took 13 s while a rack was isolated, so a node whose last call has failed is now skipped.

**With one cut link** between those two nodes, as the simulation found, each filtered only its own pages. A third node now replaces an unreachable one, so any two pages share a table.
`NfsListing.RenamedEntryIsListedOnceWhileTheLinkBetweenTwoNodesIsCut` failed without that.

**Still open.** The failure of two of those nodes during one listing (`KnownIssueRenamedEntryIsListedOnceAfterTwoNodesFail`), a page through a node that is cut off from two, and a second listing by the same client (`NfsListing.KnownIssueRenamedEntryIsListedOnceBesideASecondListing`).
Linux has one verifier and one page cache per directory, so the first listing continues in the pages of the second, which must have the new name.
**NFS-Ganesha 4.3** with Linux 6.1 showed 36 entries twice in that case, and reelfs 34.

**Large listings.** The table ignored the links after the first 200,000, because the rehash of a larger one would block the lane. It is now a B-tree, which covers a million links in about 40 MB (`ListingTable.CoversAMillionLinksOfOneListing`, which fails with the former limit).
Beyond that, or after an eviction, a renamed entry can still appear twice (`KnownIssueCoversEveryLinkOfOneListing`). These ways to need no table were judged, and not built:

| Option | Why not |
|---|---|
| Omit entries that were renamed after the listing began | Each entry would need the time of its rename. The partitions of a large directory have no common clock or counter, and a verifier has 8 bytes. |
| Fail a listing that the table no longer covers | Every listing of a huge directory that receives frames would fail. `NFS4ERR_NOT_SAME` does not help, because Linux then continues at its cookie. |
| Cookies that follow the link instead of the name | A split directory keeps an entry in the partition of its name's hash, so a page would need all partitions. |

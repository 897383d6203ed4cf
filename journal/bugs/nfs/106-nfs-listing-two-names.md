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

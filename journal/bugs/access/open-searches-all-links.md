# An open below an export searches all earlier links, and fails for a replaced name

**Found by** independent testers (models): finds 2 and 4 of the studio's workloads, and find 5 of access control.

**Symptoms.** An open took 321 ms with 3,002 links and 1.3 ms with two. And 1,307 of 8,122 opens of a name that always exists gave `ESTALE`, if its versions also had links outside the export.

**Cause.** The request named only the inode. The gateway read its links 16 at a time and searched the ancestors of each, until one was in the export. After a replacement none was.

**Fix of the search.** An open names the entry that its lookup has found, and an NFS lookup or listing leaves that entry in its lane's `LinkHints`. A search leaves the page and directory at which it ended.
The authorizer verifies a hint with one read, of the entry or of that page, so no hint is ever invalidated and a wrong one only costs that read.

**Fix of the error.** After the `ESTALE`, the kernel repeats the call once. The lookup of that attempt opens the file itself, and looks the name up again until that succeeds. The kernel's open then presents that token.
It proves no more than the open file that the mount could have kept.

| Option, not built | Why not |
|---|---|
| Larger pages | The ancestors of 65,000 directories remain |
| A cache of the result per inode | The move of an ancestor changes it without changing the inode |
| Rows of links by directory | A new stored format, and the gateway would still not know which directory to ask for |
| A signed proof in each lookup | Most lookups come from the client's cache |
| Admit a file whose change time is recent | Any write outside the export would renew that |

**What remains.** A request without a hint searches all links, once per lane: `link`, `truncate` by path, the reopening after an expiry, and an NFS handle on another node. So does every request for a file that has no link left in the export.
`link` and `truncate` of a name that is replaced during both attempts can still give `ESTALE`. Both fixes of mounts need feature version 5.

**Tests.** `LinkHintTest`, `NfsExportHandle.HandleOfALateLinkNeedsNoSearchOfTheOthers` and `MountExportTest.ReplacedNameOpensAlthoughItsFilesHaveLinksOutsideTheExport`.

# A mount changed the attributes of a file that had left its export

**Found** as the remainder of [bug 56](056-directory-moved-out-of-export.md) (K39).

**Cause.** Requests for attributes had no token, so a gateway could not tell `fchmod` of an open file from `chmod` through an `O_PATH` descriptor.

**Fix.** From feature version 5, a change of attributes and every request for extended attributes need a link in the export, or `open_proof`. The client library adds that for any file that its session has open.
The existing `token` was not used, because a writable one also grants `utimes` to another user of the mount. A loss mark is exempt: its refusal would let a rename publish an incomplete file.

**Tests.** `AttributesOfAFileOutsideTheExportNeedAnOpen` and `AttributesChangeOnlyThroughAnOpenFileOutsideTheExport` failed without the fix.

**Cost** (counted, not measured). One more round trip for such a call on a closed file below an export.

**Mounts of earlier releases** send no proof, and are exempt. The first version refused them, which a review found to break `fchmod` and `futimens` of an open file in a supported mount. A program that poses as one is exempt too.

**Remains: `stat`, `readlink` and locks** (`KnownIssueSizeOfAFileOutsideTheExportCannotBeRead`). No fix was built.

- A check in the gateway costs a round trip for each uncached `stat`, and still leaves the cached ones. No move recalls the keys below it, since a shard does not know its keys' ancestors.
- Checking each cached name against the export would put that round trip into every path walk.
- A mount locks only open files, and can no longer open this one. Another program with the credential can.

**The paths of reached directories** (K53) stay readable too. `getcwd` must return the path of a directory whose ancestors the caller cannot search or list, and the gateway cannot know which directories are in use.

**Two regressions**, found by an independent tester (a model), followed. They are fixed: [the first](replaced-name-is-stale.md), [the second](open-fifo-loses-rights.md).

- `chmod`, `utimes`, `getxattr` and `listxattr` by path gave `ESTALE` in 7 to 8% of calls while the name was replaced about 350 times per second by files with a link outside the export, and never at 50. `link` and `truncate` had this race before.
- An open FIFO sends no `OPEN`, so it has no proof, and `fchmod` gives `ESTALE` once it has left the export.

# Changes that are in the history, but not in the tree

Each lacks an independent test and a run of `make test`. `git cherry-pick` applies them.

| Commits | Change | Before it can stay |
|---|---|---|
| 1fcb53b1 | Clients of 0.4.0 get no cluster fingerprint, which they cannot decode | Its test has never run. |
| 95e8e1c9, 4ee15dbf, 92b75a0c | POSIX ACLs, and the case-folded name hash | The comparison of NFS with ext4 has never passed. The last commit's journal entry lists the rest. |
| b146a4ae, 157fd7a1 | NFS renames between writable exports, so that Linux does not delete an open destination | A source that is replaced between the lookup and the rename escapes the access checks. The request needs an expected inode. |

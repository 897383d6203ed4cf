# Changes that are in the history, but not in the tree

`git cherry-pick` applies them, with their journal entries. None has had a run of `make test`.

| Commits | Change | Before it can stay |
|---|---|---|
| 4ded04de | Read-only SMB 3.1.1. With smbclient, an earlier form matched Samba in a large read and a listing. | This commit is unbuilt, and its fix for non-ASCII names has never run. It needs an independent test. `--smb-user` without an account acts as the caller of `cluster start`, possibly root. |

# Listings beside renames

## Problem

A listing is read in pages, in the order of name hashes. To show no entry under two names, the client omits a link that an earlier
page had. That also omitted a frame that was published again: its temporary name was on an earlier page, and was then renamed over
the final name. The final name existed at every instant, yet 45 of 296 listings of 3,000 frames on a mount lacked one, against 0 of
871 on ext4. `rsync --delete` or a check for missing frames acts on that. The listing checker had the same gap, because it required
only names that nothing had touched.

## Options

| Option | Verdict |
|---|---|
| A new link id at each replacing rename | Wrong: a further rename to an unused name would show the entry twice |
| Report the replaced inode, so that the listing is the state before the rename | Needs a field in every entry row and reply, which released nodes cannot decode, and fails after two replacements |
| Buffer the listing, and withdraw the earlier name | Memory and the first entry's latency grow with the directory |
| **A flag in the link id**, which each rename sets if the destination existed and clears otherwise. A flagged entry is never omitted | Chosen |

Such a listing can have the temporary and the final name, which did exist together, but both with the new inode number.
The checker allows a repeated link only where the history has a concurrent rename onto a name that may have existed; it does not
read the flag. It now requires every name that nothing may have removed.
The stricter checker failed 5 of 300 seeds of `namespace` and `hot_directory` before the change, and none of 600 after it.

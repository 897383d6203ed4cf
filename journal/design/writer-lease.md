# A writer's lease on its new file (modelled, not built)

## Problem

The kernel looks up the source of a rename. That is two of a publish's [ten round trips](../performance/publish-round-trips.md), or of eight with `O_EXCL`.
`rsync -a` sends 7.3 lookups, 5.6 attribute reads and one open per file, beside six changes.

## Design

The reply to a write or `setattr` of a file that only this session has changed grants its name and attributes for 100 ms. It needs no recall and no row.

| Rule | Bug in `tests/models/writer_lease.py` |
|---|---|
| Another session's change of the inode, which includes its rename and removal, waits for the leader's hold of 110 ms. | `change_skips_wait` |
| A new leader waits as long. | `new_leader_skips_wait` |
| The client counts from the transmission. | `timed_from_reply` |
| A replayed reply grants nothing, so the grant is not part of the stored reply. | `replay_grants` |
| Nothing is granted beside an intent of the inode. | `grant_beside_intent` |
| The session's own change ends its lease, and discards the grants of requests that it overlaps. | `own_change_keeps_lease`, `keeps_overtaken_grant` |

The model has 1,494 states, one file and no split. The leader's clock may stop in it.

## Costs to measure first

- A transfer of leadership would delay changes by 110 ms, which is twice the goal for a planned restart. The wait can be limited to inodes that the last 110 ms of the log have changed.
- A watcher on another machine that moves or deletes each new frame waits for up to 110 ms. A waiting change must also stop further grants, or a log file could never be removed.
- A lookup also checks the directory's permissions, so the client needs that directory's key.

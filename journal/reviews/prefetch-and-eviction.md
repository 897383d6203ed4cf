# Independent test of the directory prefetch and the broker's eviction

The test covers the changes in [the cold launch](../performance/cold-launch.md). It found no wrong answer. All runs used a development build on a busy machine.

## Comparison with a local file system

Three nodes served three mounts, two of them through the same node. Five processes each applied random changes to a tree through a random mount, and to a local copy: rename, chmod, a new ACL, create, mkdir, append, link, unlink and rmdir. Before and after each change, they compared the affected paths on the other two mounts with the copy, as root and as an unprivileged user. The comparison covered `lstat`, listings, content, link targets, ACLs and error numbers. A repeated `find` on each mount supplied bursts of cache misses.

No setting reaches the broker's limits, so a second executable had them compiled in.

| Broker limits, 60 s each | Changes | Compared calls | Mismatches | `acknowledge_recalls` on one node | `recall_key` on that node |
|---|---|---|---|---|---|
| Default | 3,007 | 724,880 | 0 | 5,016 | 3,976 |
| 60 grants, 12,000 bytes of values | 1,349 | 326,000 | 0 | 409,722 | 2,014 |

`fsck` was clean after both runs.

## Other checks

- `scripts/check-promises --rate 2` with `absent_client` and `kill_nodes`, on the executable with small limits: 231,955 calls, no violation.
- The simulation still detects the planted bug `lease.fence_backdates_countdown`. The search took 37 s; an earlier run without these changes took 22 s, under a different load.
- An eviction that races a shard's recall is safe because it registers in `revocations_` before the broker suspends, and `serve_recall` waits for every revocation of the key, even if the key is no longer held.

## Not tested

- Linux 6.1, `farm`, and the other faults of the promise check.
- The comparison was not run against a planted bug, and it did not count prefetches.
- The higher p99 of the native `render` workload was not measured again.

`evict_keys` drops keys without holders. A future kind of key that the gateway holds for itself must tolerate that.

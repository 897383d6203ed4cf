# Review of the last fixes of the servers, NFS and the commands

The tester is a model. It read the changes outside the mount and the client from a2f82ce0 to 945428ab, and ran development builds of 142ba7f8 and 4f99434c, which have all of them.

## Find

**`recover` can refuse again after its own remedy** (45a5baf3; low, nothing is lost). If the controller's survivor has missed the addition of the node with the newest map, the command waits silently for 3 minutes, and then asks for that node in `seed_addresses`.
With that done, 2 of 5 runs with 16 shards per node were refused again; two runs with 8 took 33 s and 132 s.
`fetch_map_from_peer` draws from a list that has each peer once per shard, but each seed once. Removing the duplicates should fix it, which was not tried. The earlier build recovered in 36 s, but lost an export and a snapshot.

## What passed

| Part | Runs |
|---|---|
| Upgrades | `check-upgrade` from 0.4.0 and f4194b65 with three machines, and from 0.4.0 with two nodes each and merges: 170,154 frames verified |
| NFS size refresh | 27 cases, with other ranges held: three open modes after a removal, replacement, move, `chmod`, `chown` or truncation. Also with opens and locks from before an upgrade from each release |
| NFS counters | Four runs of about 60 s, with six processes of two Linux 6.1 guests that lock ranges of a growing file: 11,452 correct increments through 15 node kills, 305 killed lockers and an upgrade |
| Killed lock holders | 514 killed or interrupted processes, in UML and QEMU, left no lock |
| Snapshots | 263 created and read through four mounts under random link failures, and 59 beside paused, dead and older nodes |
| Added shards | They opened after evictions, node kills, an upgrade and a forced recovery |
| `recover` | It kept the newest map, also with servers of both older releases |
| Commands | `node add` replaced a dead node in two clusters; bad input for `safe-to-stop` and for the names of credentials |
| Full metadata disks | Two runs of 100 s with NFS opens and a snapshot: writes got `ENOSPC`, `rmdir` continued, space returned within 14 s, and `fsck` was clean |

## Leads

- After node kills, an NFS lock waiter can sleep for 30 s. The earlier build does so too.
- With killed lockers but no node fault, one guest waited 10 s for a lock. That was not compared with the earlier build.
- The counters made 2,981 increments, and 5,329 with the earlier, optimized build. That is one run each, under uneven load.

## Not tried

The new messages of `status`; a refusal by `safe-to-stop` because of a machine's other nodes; an expired session's write to an added shard; a refresh beside an unavailable shard; `node add` for a revoked node.

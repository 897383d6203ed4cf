# Early release of leases after a gateway's failure

## Problem

After a node's failure, every change of a directory that its mounts had cached waited 1.1 s. That exceeded the election, so faster detection alone would not shorten the longest stall.
The mounts are alive meanwhile; only the path of the recall has failed.

## Choice

- Each confirmation lists the holders whose renewals wait for it. The registry's leader keeps their expiries in memory. Nothing new is logged.
- A renewal's response names the registration. A session that gets an epoch of another registration erases its values, waits for its kernel's invalidations, and releases the old holder at that registry.
  It never uses that holder id under that registration again, so a late confirmation can only prolong the wait.
- A fence with `awaits_only_holders` returns the time of the remaining holders. The shard repeats it every 25 ms. Once all have released, even a fence that is not forced succeeds, so a killed broker needs no delay of 400 ms.
- A new leader of the registry, and a confirmation without a list, count as one holder that never releases.
- The gateway itself uses [subtree keys](../performance/publish-round-trips.md) for a second after a confirmation, and nobody can release those for it. Only the three scopes of clients end early.
  The shard keeps the broker's row, and the inherited subtree marks, until 1.1 s after the last confirmation.
- The slowest holder decides, and an idle one would notice nothing. So a session with a valid lease reacts to the close of its connection, and probes its gateway after 300 ms without a reply.
  That is at most two probes after the last renewal. A client whose timeouts are extended sends none: after a restart of all nodes, the p90 of the eighth second was 53 ms with them, above its test's limit of 50.
  The plan was a second, idle connection from each mount to the registry's leader; it was not built, since connections are the scarcer resource.
- A recall goes through another replica while the link to the broker has failed. Otherwise each recall fenced a partly connected broker again, which at once registered anew.

`tests/models/lease_release.py` explores 358,616 states of one holder and finds nine broken variants. The simulation detects `lease.release_covers_all_holders`. Its seeds did not find
`lease.registry_forgets_earlier_holders` in 70 s, so a scripted test has that one, and another has `lease.subtree_key_ends_early`.

## Results

The longest stall in ms. `scripts/measure_stalls.py` ran with 10 or 16 mounts and the `dev` preset, at a load average of 40 to 60 on 32 cores. Each figure is one run, and none had an error.
`FarmStallTest` has round trips of 2 to 4 ms, where a move takes about 120 ms without a fault; its range is over three to six nodes.

| Fault | Before | After | `FarmStallTest` |
|---|---|---|---|
| Kill | 1,118 | 274 | 151 to 247 |
| Pause | 1,038 (`-O2`) | 857 | |
| Cut off | 1,110 (`-O2`) | 566 | 380 to 635 |
| Partly connected, in a minority | 3,941 | 2,923; 2,581; 3,355. With relayed recalls 2,241; 2,044 | 560 to 1,627 |

Beside a partly connected node, only moves exceed 1.2 s. The cause was [the choice of the relay](../performance/fault-stalls.md).

A second load moved 30 leased directories per second on three nodes, while five mounts checked every name. With the kernel cache off, its longest move took 19 to 69 ms in five kills,
and 19 to 567 ms in five pauses. With it on in three mounts, and also beside a paused or isolated mount, none of 4.8 million answers was stale in 18 kills, pauses and partitions.

The return of leaderships adds up to 50 ms to a simulated move. On real processes, the longest stall after the fault's end was 30 to 740 ms, and followed the machine's load.

A mount with the kernel cache releases only after it has invalidated every key in the kernel. For 900 keys beside running lookups, that took 430 to 980 ms.

## Not built

- **Shorter detection.** A silent node now costs the election's 500 to 650 ms, or a probe interval and a silence timeout. Halving them needs a count of false elections under overload, from an idle machine.
- **Fairness by cost.** `RequestScheduler` still counts requests. A bound on a batch's time is not enough, because a listing spends its time after its ReadIndex round, outside of the batch.

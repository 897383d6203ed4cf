# Failure detection and elections in Multi-Raft

Idle groups must send nothing, a failover must take less than a second, and an idle group must never stay without a
leader or behind, whatever messages are lost.

## Digests instead of hibernation

The usual solution lets an idle group hibernate and wakes it on events. It was not built: each lost wake-up is a group
that elects nobody. Here every group keeps its ordinary timers. Two lanes exchange one heartbeat per 100 ms, with a sum
of hashes over the groups in which one leads the other. If the sums agree, the heartbeat counts for all of those groups.
If they differ for any reason, the groups' own heartbeats resume after 200 ms, so the fallback is plain Raft.

In the simulation, 51 idle groups cause at most 5% more events than one (`IdleGroupsAddNoTrafficAndKeepTheirLeaders`).
What remains per group is a tick of local work every 50 ms; its CPU cost was not measured.

Timeouts count ticks, not elapsed time. A paused process counts one tick for its whole pause and blames nobody.

## Time from the fault to the next commit

Simulated time, 500 seeds per cell, round trip 1.0-1.8 ms, half of the runs idle. Median / maximum in milliseconds.

| Fault at the leader | 3 voters | 5 voters |
|---|---|---|
| Process killed, without the tie-break below | 53 / 155 | 22 / 81 |
| Process killed | 8 / 10 | 8 / 9 |
| Power cut | 483 / 595 | 467 / 568 |
| Leadership transfer | 7 / 8 | 7 / 8 |
| Disk stalled (until another node leads; the followers commit meanwhile) | 584 / 607 | 584 / 607 |

## What failed

- **Campaigning at once on a closed connection.** All followers see it at the same instant, so a split vote was the
  normal result. A pre-candidate now yields, once, to a rival with a better log or a greater random election id.
- **Campaigning at once after refusing a worse log.** The random core test found elections that triggered each other
  for ever without a tick passing. The refusal now only shortens the timeout to the next tick.
- **Doubling a candidate's timeout after each failed term.** The random part stayed at 150 ms, so in one of about 5,000
  random runs three candidates waited 4 s, collided again, and had no leader after 10 s. Now only the random part
  doubles. Ordinary recovery from a whole-cluster power cut is unchanged: a median of 55 ms with disk latency up to 1 ms,
  and 0.75 s with up to 200 ms.
- **Resigning whenever the disk stalls.** When all disks stalled together, as they do on one machine, the leader handed
  over as they recovered. It now resigns only to a follower that has kept up with the log.
- **Treating entries as heartbeats.** A follower answers entries only after its sync, so a slow disk looked like silence.
  That reset the flow control window: the follower held 13 MB with a window of 2 MiB. A silent follower now gets an
  empty request, which it answers at once.

## Transfer does not block proposals

The state machine evaluates an operation and proposes its writes in one step, so a proposal cannot be refused. The
leader waits until the successor has nearly caught up, sends the rest of the log and the request on one connection, and
steps down. If the request is lost, an ordinary election follows.

# The leader evaluates, the log carries row writes

## Problem

A replicated shard can log commands, which every replica executes, or log their effects. Two requirements decide
between them: no disk wait on an event loop, and 60 us of server CPU per create over three replicas.

## Options

| | Log commands | Log row writes |
|---|---|---|
| Reads per create | about 6, on each of 3 replicas | about 6, on the leader |
| A cache miss | stalls the apply loop of every replica, and so every later entry | suspends one request |
| Determinism | every rule must be deterministic, in every release | followers store bytes |
| Rolling upgrade | two releases may apply one command differently | no rule runs on followers |
| Log volume | the request | the rows: roughly twice as much for a create |
| Extra state | none | the leader's uncommitted writes, which later requests must see |

Only the second was built; the table is reasoning, not a measurement.

## Choice

Row writes. A request is a *step* over a view that includes uncommitted writes, so dependent requests pipeline without
waiting for a sync. A read records the newest uncommitted entry that it touched and waits for that entry and for a
ReadIndex round. The controller uses the same row store with other leader logic.

A consequence: a directory's counters change with every create, so a lookup that read them would wait for a commit. The
partition's range and permissions are therefore a separate row from its counters.

# While commits stalled, the healthy leader grew by 23 GiB per hour

**Found by** an independent tester (a model) at f4194b65. Of three nodes, one was down and the disk of another hung. With 3,000 blocked writes of 16 KiB, the leader went from 163 to 1,323 MiB in 150 s.

**Cause.** The gateway gives up after 3 s and the client resends, but the handler of each copy waited for the commit, with its payload. Calls within a lane had no limit.
The others paused their connection at its limit, for all shards of the lane. Waits for a disk read, for the admission of a step and for a leader's start had the same effect.

**Fix.** `rpc::OverdueRequestLimiter` covers every request to a shard, including the controller's, whatever it waits for. After 4 to 5 s a request stops counting toward its connection.
While a shard has 64 such requests of a method, it refuses further ones without keeping their payload. The limit is per method, so that blocked changes do not stop the reads and keep-alives that still work.

| Option | Result |
|---|---|
| Timeouts for the waits, or cancelling the handler | Not built. Handlers rely on a proposed step ending only with its commit or with the leadership. |
| A leader without commits steps down | Not built. It ends the reads that work, can prevent elections on slow disks, and covers neither reads nor a leader's start. |
| Refuse at once | Built first. Gateways resend within 1 to 128 ms, and the scenario below took 97 s of processor time. |
| Refuse after 2 s, or when the shard recovers | Chosen. The scenario took 39 s. Both times are single runs on a loaded machine. |

**Tests.** `OverdueRequestTest` failed before the fix: 100 local callers left 3,900 handlers after two minutes, and 100 remote ones blocked a healthy shard.
`StalledCommitExpiryTest.ClientsOutlastTheResentRequestsOfAnotherShard` has a whole cluster. In the tester's script the leader went from 178 to 321 MiB in 170 s (one run). An hour was not run.

**Cost.** One list operation per request, and one timer per second for each method in use.

**Remains.** The requests of the first 5 s keep their memory until the stall ends.

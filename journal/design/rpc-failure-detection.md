# How a caller learns that its peer has failed

**Problem.** A paused or cut-off node must stall a request for well under a second, but a handler may rightly take
seconds (a blocked lock, a long poll, an election). One timeout cannot serve both.

**Options.** These were compared by reasoning; none was benchmarked.

| Option | Why not |
|---|---|
| A short timeout per call | Overload turns into retries, which add load. |
| Heartbeats on every connection | 9,500 idle clients would cost packets, which are the scarce resource. |
| Probes only while an answer is due (chosen) | |

A channel that waits checks its received byte count six times per silence timeout, and sends a probe after the first silent
tick. A busy channel never probes, and an idle one has no timer. Call timeouts share one timer per channel, set for the
earliest deadline, so a call that completes in time touches no timer.

**Details that the design needs.**

- Silence is counted in ticks, and a late tick does not count. A caller that was itself paused would otherwise blame
  its peer before it had read the answer from its socket (`PausedCallerDoesNotSuspectThePeer`).
- A server at its request limit stops reading, so it cannot see probes. It sends replies unasked
  (`RequestLimitPausesReceptionWithoutFailingCalls`).
- Silence fails the calls but keeps the connection for three timeouts, or four for consensus. A paused node then resumes without a storm of
  handshakes, and a connection in TCP's long retransmission backoff is still replaced.
- A probe after every silent tick kept an overloaded node overloaded; see [1,000 nodes](../performance/large-clusters.md#1000-nodes).
- Except for consensus, each silence doubles the timeout, up to four times its value, until the peer has answered promptly for 2 s. The price
  is that a connection is replaced every 4.8 s instead of 1.6 s, so after a long partition its SYN can be 2 s late instead of 1 s (computed).
  A simulated node was paused or cut off twice, 1 or 6 s apart, in clusters of 3 and 48. The longest stall was at most 662 ms with and without
  the doubling and the other changes against overload. On one loaded machine, three nodes under `peak` at 20,000/s stalled for 761, 754 and 734 ms at 36ffa06,
  and for 776, 788 and 853 ms at fae12fb (pause, partition, pause).
- Pacing looks at the round trip of probes, not of calls, because long polls are slow by design. `render` at 200 tasks/s on one loaded machine had a
  p50 of 319, 215 and 158 ms without pacing, and of 242, 236 and 170 ms with it, alternately.
- One-way messages have no answers, so they cause a probe once per second.

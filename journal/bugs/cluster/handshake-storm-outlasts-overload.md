# Handshakes of 3,000 clients outlast an overload, and sessions expire (partly fixed)

**Found by** a search for the limits: `hot-create`, `move` and `storm` together on five nodes, with snapshots, while nodes were killed. All ran on a busy machine, one run each, and `fsck` was clean after each.

| Cores | Sessions: creates, moves, own connections | Result |
|---|---|---|
| 4, release build before this round's fixes | 2,000; 500; 3,000 | 13,900 creates/s and 930 moves/s, with stalls of 4.5 and 5.6 s at three crashes. The 3,000 needed 70 s to start. Snapshots took up to 14 s. |
| 4, shared with the end of that run | 8,000; 2,000; 6,000 | 9,600 creates/s. A move waited for 56 s. Two snapshots failed after 20 s, and 122 sessions could not be opened. |
| 4, servers at `-O1` with the new barrier and timeouts | 2,000; 500; 3,000 | Every snapshot took at most 1.1 s. 72,000 connections, a stall of 88 s, and **1,851 errors of expired sessions**. |
| 2 for those servers, and others for the clients | The same | 56,000 connections and a stall of 45 s, without an error. Service returned about 5 s after the load. Snapshots took up to 11 s, and one command reached no node. |

The first three runs had about one election for each leadership that a crash or a return moved; the last had 78 new terms instead of about 35.
Where sessions expired, listings had more entries than were acknowledged. Those are presumably of the calls that failed; that was not checked by name.

**Cause** (partly traced). Under overload, clients move to other nodes, and each move costs a TLS handshake. The load generator performs those of all its clients on one thread, interleaved, so few finish before their connection is replaced.
Sessions expired only in the runs in which that thread shared the servers' cores. A mount has its own thread, but the fourth run shows that servers without CPU time also serve almost nothing while the handshakes last.

**Attempt.** A channel kept an accepted connection without a frame for 10 s instead of replacing it ("Keep a connection whose handshake waits at a busy node", reverted). With separate cores for the clients, the connections after the first crash fell from 49,000 to 35,000,
and the longest stall from 45 to 30 s. On shared cores sessions still expired, and the stall was 110 s, against 95 s in a simultaneous run without it.

**Script.** `tests/known_bugs/stress/reconnection_storm_outlasts_overload.py` showed 2,751 errors and a stall of 85 s. Its control, with shared connections, had no error and 6 s. It takes minutes of two CPUs, so CI does not run it.

## The second attempt

The load generator's handshake thread gets 0.14 cores in that script, which is about 150 handshakes per second. It interleaved 9,000, each with a timeout of 10 s. One for each client takes 20 s.

1. No process replaces an accepted connection during the first 10 s of its handshake. After one overdue handshake, a client waits for the next as it does at its start. A server skips the connections that their peers have closed, and `kBacklogTimeout` is 5 s.
2. A thread begins four outgoing handshakes per loop iteration, so the running ones finish first. While a connection waits for that, its calls neither fail nor are hedged, and its node is not suspected.

Each run of the script had its own machine. The builds use the preset `dev`.

| | Runs | Longest stall, s | Runs with expired sessions |
|---|---|---|---|
| Before | 11 | 64 to 102 | 10 |
| With 1 | 8 | 71 to 86 | 8 |
| With both | 5 | 26; 39; 37; 37; 42 | 0 |

**Wrong guess:** that the servers' queues of handshakes were the cause. Six servers on a quarter of a core each, with 12,000 clients on other machines, stalled for the 20 s of that shortage, both before and with 1.

**Tests.** Without 1, `ArrivalTest.FailoverToNodesWithQueuedHandshakesEnds` stalls for 10.8 s with 2,758 handshakes, and `SocketAcceptorTest.SkipsConnectionsThatThePeerHasClosed` fails. With it there are 1,985.
The simulation has no handshake thread, so only the script tests 2.

**Cost.** A failover takes 2 s longer if the next two nodes are both paused.

**Remains.** The script's limit is 35 s. Probably the handshakes with a returning node delay those of clients that have no connection.

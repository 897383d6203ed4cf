# Clients that start together, and keep-alives under overload

## Handshakes

**Problem.** A queued TLS handshake looked like a silent node. After 250 ms a client opened a connection to the next node, and so on, which lengthened every queue.

**Choice.** Until its first reply, a client hedges after 2 s and then 4 s if the host has accepted the TCP connection, and that silence fails no call for 10 s.
The latency of the first reply then sets the timeouts, which covers the second handshake, from the configured address to the client's own node.

A paused process also accepts connections. The rule therefore ends with the first reply: afterwards it would stall failovers, and before it only delays a start by 2 s.
A budget for all connections was not built, for the same reason.

2,000 clients in four processes open and close a session on 48 nodes, 16 of which they are configured with. Everything shares four cores of a busy machine, built with `-O1`.
The counts include connections between nodes. Without any hedge, a client would open about 1.7.

| Variant | Connections per client | Seconds | Server CPU seconds |
|---|---|---|---|
| Before | 12.9; 18.1 | 16.8; 22.4 | 45; 59 |
| Wait once the handshake thread has seen TCP connect | 10.0; 10.9; 11.6 | 11.6; 14.2; 15.3 | 29; 37; 39 |
| **Wait unless that thread has seen that TCP has not connected within 100 ms** | 2.5; 2.5; 2.4 | 5.7; 6.4; 5.1 | 16; 18; 14 |

The first attempt failed because the client's own handshake thread was behind: at 99% of the hedges it had not yet seen TCP connect.
The simulation has no such thread, and passed at once. There, 500 clients at five nodes made 4,292 handshakes before, and make fewer than 750.

## Keep-alives

One session of a fill at 750,000 creates/s expired on 48 machines that lacked CPU time. **That was not reproduced.** These paths were read:

| Where a keep-alive can wait | Bound |
|---|---|
| The client's `FramePacer` | 400 ms |
| `RequestScheduler` and `RequestThrottle` | Its method has its own turn. |
| A connection that the server has stopped reading | Needs 16,384 requests or 64 MiB in flight |
| The admission of a congested shard | The step that ends a session waits there too, and checks the time again. |
| **A gateway that answers other requests, but not this one** | **None** |

Under overload the hedge delay grows to 8 s, and a keep-alive times out after 4 s. It was then never hedged, and its successor went to the same node. Now three timeouts in a row make the
session suspect that node. `KeepAlivesLeaveANodeThatAnswersOnlyOtherRequests` fails without that.

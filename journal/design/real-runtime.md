# The real runtime

## Problem

A node has a budget of 20 us of CPU per operation, holds 10,000 connections, and receives thousands
of TLS handshakes at once when another node dies.

## Choices

- **epoll is called directly.** The ready queue and the timer heap are ours, because `defer` needs a
  defined end of an iteration, and nearly every timer is cancelled. Boost.Asio reported readiness at
  first, at the price of one `epoll_ctl` per wait on a socket and a second `epoll_wait` per wakeup.
- **OpenSSL reads and writes memory buffers that belong to the thread.** On a socket it would make one
  `write` per 16 KiB record, and read-ahead would need a large buffer per connection. The cost is one
  more copy in each direction.
- **Handshakes run on their own loops**, and the finished session moves to its lane.
- **The lane is in the ALPN name**, so there is no preamble after the handshake.

## Measurements

One process with a client and a server loop over loopback, 32 vCPUs shared with compile jobs, one run
each.

| | |
|---|---|
| `post` and run | 62 to 64 million/s |
| Start and cancel a timer, 8,000 pending | 7.3 to 7.8 million/s |
| 150-byte round trips, one at a time | 120 to 175 us each, mostly the wake-up of idle vCPUs |
| The same, 256 outstanding | 450,000 to 800,000/s; 1.1 to 1.7 us of CPU for both ends |
| 1 MiB frames on one connection | 0.70 to 0.76 GB/s; `openssl speed` gave 2.4 GB/s for the cipher alone |
| Allocated memory per idle connection | 22 KB |

## What failed

The first version shared one `SSL_CTX` among 8 handshake threads on each side. `perf` showed 49% of all
samples in `pthread_rwlock_rdlock` and `unlock`: OpenSSL 3.0 looks up algorithms and decoders under
the locks of its library context. Each thread now has its own `OSSL_LIB_CTX`.

| 3,000 connections at once | Time | CPU of both sides | Longest gap on an established connection |
|---|---|---|---|
| Shared library context | 2.06 s | 29.0 s | 10.7 ms |
| One per thread | 0.67 s | 7.2 s | 4.2 ms |

A handshake still costs about 1.2 ms per side. Session resumption would skip the certificates, but a
client has no ticket from the node to which it fails over unless the nodes share a ticket key.

# Floating addresses without consensus

## Problem

A Linux NFS client reconnects only to the mounted address, never resends on a live connection, and waits 3 s after a
refused connection. Failover may not need the controller, and idle work may not grow with the cluster.

## Assignment

1. **A Raft group assigns addresses.** Exact, but that group is a second controller, and its election adds to the stall.
   Not built: two holders cost only time here.
2. **Rendezvous hashing over all nodes.** Every node could be any node's substitute, so all watch all, and four addresses
   per node would spread unevenly. Not built.
3. **A ring.** Chosen. The home is the address modulo the node count, and the substitutes are the next four nodes. A node
   long-polls its eight neighbors, so the RPC channel's failure detection is the only one.

## What the kernel does after the process

- A killed process would leave its address behind, and its kernel would refuse the reconnection. The addresses therefore
  sit on a TUN device that ends with the process. The variant with addresses on the Ethernet device was not measured.
- A frozen process keeps that device, so each address also has a lifetime of 2 s, renewed every 500 ms.
- A holder removes an address before it closes its connections. Its resets never leave, and the client reconnects only
  when the next holder's tickle ACK arrives, so no SYN is lost between two holders.

## What failed

In the first run, one partition stalled the kernel clients for 10.4 s. The node had taken its addresses back 2 s before
it was cut off from the other nodes, but not from the clients, so it was still repeating its announcements. The likely
sequence: it called the clients back from the next holder, they made connections that the next holder could not know,
and it then dropped those silently. Now each announcement, like each takeover, first needs an answer from a majority of
the neighbors. The stall has not recurred.

## Measurements

One machine with 32 cores, shared with compilers and other tests; the load average was 74 to 111, and the tests ran with
a raised priority. The longest call of two Linux 6.1 clients, in ms, for each run:

| Fault | Floating addresses | HAProxy 2.6 |
|---|---|---|
| Kill | 308, 245, 210, 122, 283 | 223, 215, 217 |
| Pause | 832, 1,236, 795, 1,215, 827 | 1,243, 1,236, 1,811 |
| Partition from the other nodes | 346, 406, 840, 407, 422 | 1,343, 1,697, 1,567 |
| The node's return, worst of all | 239 | 230 |

Without any fault, about one call in 20 iterations takes 210 to 220 ms in a guest, on any operation, and none on the
native mount beside it. That matches TCP's minimum retransmission timeout, and in an idle run the guest counted two loss
probes and its virtual network device dropped packets. It was not traced further.

3,000 sessions of `reelfs bench hot-create --protocol nfs`, each with its own connection to one address, so that all move
to one node. Six metadata lanes, 3,000 creates/s, open loop, one run each, load average 80 to 89, no wrong answer:

| Fault | Longest operation | p99.9 of the run |
|---|---|---|
| Kill | 282 ms | 244 ms |
| Pause | 1,294 ms | 1,024 ms |
| Partition | 886 ms | 860 ms |

An earlier run had 6,000 creates/s, fewer lanes, a median of 240 to 410 ms, and two addresses of the same node: 1.3 s
for a kill and 3.1 s for a pause. That client changes its address at each reconnection, and probably reached the frozen
kernel through the address that moved 95 ms later.

fsx passed in a Linux guest with `nconnect=4` through 12 faults (kills, pauses and partitions in turn): 24,339 operations
with the defaults, beside 8,297 on a file of 8 MB.

## Connections that no neighbor knows

A connection that was younger than the holder's last report, or that a frozen process's kernel accepted, got no tickle
ACK, and its client waited for its next lease renewal.

| Option | Why not |
|---|---|
| Report a connection before reading from it | The kernel acknowledges the request anyway, and the client then sends nothing. |
| Drop its data with a socket filter until it is reported | Every reconnection would wait for a retransmission, 200 ms. |
| **Let the old holder's kernel do it** | Chosen. |

The listener has a keep-alive of 1 s and `IP_TRANSPARENT`, and accepted sockets inherit both. A probe is a tickle ACK, and
it, or a killed process's reset, can leave although the address is gone. A running process clears both after 1 s: a reset
makes the client reconnect before the address has moved, and a lost SYN costs 1 s. A holder with an unreachable neighbor
resets its connections before it removes an address. The scenario test now opens such a connection before each fault;
the previous build fails it.

A machine that loses power can do none of this. A client that reconnects uses its previous port, which the neighbors
still know, so the gap is a first connection in the last 200 ms.

## Added nodes, links and IPv6

`node add --floating-interface` copies the addresses that the nodes report. Keeping them in the cluster map would be
neater, but 0.1.0 refuses a map with another field. The scenario's first version failed once in two runs: the added node's
second interface answered ARP for the node's own address, so the link failure cut the node off from `fsck`. Forcing that
ARP entry reproduced the failure.

IPv6 was not built. Its addresses must be on the Ethernet device or have a proxy entry there, and either outlives a
killed process.

## The storm, repeated

`measure-storm` has 3,000 sessions on one node with the three default lanes; the longest operation in ms, one run each,
at a load average of 28 to 40:

| Creates/s | Build | Kill | Pause | Partition |
|---|---|---|---|---|
| 10,000 | c54a975 | 490 | 1,256 | |
| 10,000 | 73ab6f3 | 649 | 1,149 | 1,148 |
| 20,000 | 33029aa | 588 | 4,013 | 3,596 |

At 20,000/s the node was overloaded: the open loop's backlog had reached 1 s before the fault, and kept growing.

## Review of the change to the scenario test

89d8d46 turns ARP off on the added node's second interface. A second reading, not by its author, found the test stricter.
No assertion, timeout, fault or load changed. Before, the link failure could also cut the node off, and a node without a
majority releases its addresses anyway; now only the link state can release them.

| Experiment, once each at 50da8d4 | Result |
|---|---|
| The scenario as it is | Passes |
| The added node watches `eth0` instead of the failing `eth1` | Fails at `has_address_count 3 0`, as it must |
| Two interfaces in a namespace, without reelfs | `eth1` answers for the address of `eth0` by default, and for no address with `arp off` |

Neither version sends NFS traffic through `eth1`: the clients' address stays on node 0. Two interfaces of a node on one
network segment are no longer tested.

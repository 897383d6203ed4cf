# Monitoring without a cost on the request path

The budget is 20 us of server CPU per operation, and an idle node must cost the same in a cluster of 1,000 as in one of 48.

## Counting

Each lane has plain counters, which no other thread reads: a scrape asks every lane through its event loop. They are not
part of the node's report to the controller, so nothing is collected until somebody looks.

Hot directories and busy clients use Space-Saving tables of 64 entries, fed by a sample. A fixed rate of one in N was
rejected on paper, because it is too coarse for one artist and wasteful at the peak. The mean distance of samples instead
grows by one every 256 requests of a 2 s window, and each distance is random, because a render task repeats its sequence.
The tables report the weight since a key last entered, not the usual upper bound, which would show every cold directory
with 1/64 of the traffic.

Measured with 2,000,000 calls of an empty operation, each for another directory, in thread CPU time on a loaded machine:

| | Three runs |
|---|---|
| Bare | 27, 36, 21 ns |
| With the histogram and the tables | 137, 118, 120 ns |

That is about 0.1 us, or 0.5% of the budget. The effect on a whole cluster was not measured.

## The status page

Requests for the page's data block until the next refresh and share it. That bounds the load of any number of viewers, and
lets headless Chromium run the page on virtual time, which stands still while a request is pending. The test needs no
browser driver.

**Blocking requests starved `/health`.** CivetWeb has a thread per connection; there were five, and a page held two. More threads would only
move the limit, and a port of its own would still be blocked by idle connections. The server now runs on an event loop, with Boost.Beast's
parser, and builds the documents on a second one. Latency of `/health` in ms, median / maximum of one run of 8 s on a loaded machine:

| Pollers like those of | 36108cc | Event loop |
|---|---|---|
| 3 pages | 799 / 809 | 1.8 / 4.2 |
| 20 pages | 12,749 (one request) | 1.8 / 32 |

Virtual time cannot test a node that hangs, because it stands still during the pending request. That test drives Chromium in real time.

## Several disks per machine

A store that spans disks would need a second placement layer, and a way to lose part of a node. One process per disk reuses
the repair of a lost node. Its price is a cache and a set of lanes per disk. One level of failure domains was not enough
for it: with two racks and three copies, two copies could share a host. A domain is therefore `rack/host`, and a shared
host outweighs any number of shared racks.

## What the drills found

- With disks full of file data, writes failed with `ENOSPC` while `status` said `healthy`. It looked only at the metadata
  reserve, which the chunk store never touches.
- During the election after one node's death, `status` proposed `reelfs recover`, which can lose data. It now does so only
  if no verified majority answers.
- `df` trails the disks by the report interval: it showed 338 MiB free right after `ENOSPC` at 194 MB/s.

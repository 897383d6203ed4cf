# Failover storms and overload

## A workload that can see a loss

Earlier storms only published frames. `storm` also keeps one file open per session, and removes its name, so the file is
reclaimed if the handle is lost. A retried create or rename can be right by accident, but an append cannot: one that ran twice
shifts the offset of the next. A lock is shown to exist by another owner's attempt being refused. Locking the range again
would hide a loss. `bench_test` plants each of the three defects.

## Two connections where one would do

The first pause run hung, with the load generator at its limit of 20,000 descriptors. Each client's lease calls and probes
used another lane than its session, so a failover opened two connections to each remaining node. The first session of a client
now shares that lane: 15,000 descriptors at the peak, and fewer TLS handshakes in the storm. A client that cannot open a
socket still waits without a message, as for any unreachable node.

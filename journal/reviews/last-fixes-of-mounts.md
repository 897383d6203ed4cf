# Review of the last fixes to the mount's writes, locks and exports

The tester is a model. It tested 64eb374a to 945428ab against a2f82ce0 for 37 minutes, on Linux 7.3 and in guests with 6.1 and 6.18, under high load.

## Finds

| | Caused by | Symptom | State |
|---|---|---|---|
| 1 | d0c18772 | An append through `fdopen(fd, "a+")` beside a remote append stored its first bytes in place of its zeros: 3 of 8,550 records, and 3 of 3 with a delay. | Fixed in dc7ecbde; retested |
| 2 | bae7a445 | A grant that waited for an unavailable file blocked other processes' unlock and `close`, for up to 117 s. | Fixed in 4f99434c; now 2 s |
| 3 | d0c18772 | A write from a mapping of the file's last page takes 5 s if that page is dropped: 3 of 65 writes. | Open |
| 4 | 945428ab | On 6.18, a `write` above 1 MiB beside a dirty mapped page is zeroed again: 54 of 106 files, against 0 of 97 at 184c3373. | Open when reported |

## What passed

- Random writes through nine kinds of descriptor, stores, truncations and remote appends, checked against a model: about 60,000 operations on 7.3, 5,000 on 6.1 and 17,000 on 6.18. On 6.18, a2f82ce0 failed within seconds.
- 87 restarts of the daemon under that load, the first from a2f82ce0.
- Concurrent appends of two mounts, with killed writers: 220 files.
- Racing writes, stores and remote truncations: cached and stored content agreed in over 450 files.
- Signals, kills and a restart during a grant beside a paused node.
- Ten calls on files, FIFOs and sockets that had left an export, in five histories: none was admitted. None of 5,068 calls on a replaced name failed wrongly.
- Loss marks after a quota's refusal, in 18 cases. The remote rewrite was marked by the old build too, so that fix was not isolated.
- 72 listings of 70,000 entries, 24 at once, beside replacements.

## Leads

- One 6.18 guest with 64eb374a hung for 400 s in all three test processes, one of them on a semaphore. The stacks were not captured. Eight further guests, with about 40 minutes of the same workload, did not hang. The cause is unknown.
- With `O_APPEND` from `fcntl` on two mounts, a reader saw bytes that differ from the final file, in 4 of 46 files. So did a2f82ce0, in 2 of 44.
- By reading, 945428ab keeps the zeros if the write-back's request takes more than 1 s to arrive.

## Not tried

io_uring and d5e239da, AIO, `splice`, unprivileged daemons, session expiry during a grant, and locks and exports in a guest.

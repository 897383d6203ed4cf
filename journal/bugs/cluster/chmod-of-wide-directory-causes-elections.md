# A `chmod` of a widely cached directory caused elections, and a recursive one slowed moves

**Found by** an independent tester (a model) at f4194b65. With 6,000 subdirectories that 48 mounts on 24 nodes had cached, one `chmod` sent up to 540,000 recalls and caused 28 elections.
After a recursive `chmod`, a move at depth 200 took 7.6 to 10.3 s.

**Causes.** The leader recalled each named key from each broker separately, and each slow recall polled for a fence. The broker sent one message for each key and holder.
A conflict of a move names one stale parent pointer, and only that was erased from the cache.

**Fixes.** One request recalls all named keys of a directory and scope from a broker. It revokes them in batches of at most 256 keys or about 4,096 grants, with one message for each holder, and serves requests in between.
A move erases all pointers of its plan at its second stale one. A broker also counts its keys by shard and directory, so a new leader's question no longer scans all 262,144.

In the tester's scripts the `chmod` took 0.8 s, with 88 recalls and no election. The move took 0.13 s, against 8.85 s before (one run each).

| Option | Result |
|---|---|
| Send each broker its list of keys | Not built. The leader would copy 6,000 keys for each of 96 brokers in one step. |
| Erase all pointers at the first conflict | Not built. One moved ancestor, the usual case, would cost a round trip for each level. |

**Tests.** `WideRecallTest` counts the requests, messages and visited keys, and `ContentionTest.MoveAfterARecursiveChmodNeedsFewAttempts` the attempts. They were not run without the fixes.

**Cost.** One field of feature version 5; until then each key has its own recall. The recall for one partition also revokes the directory's names in its other partitions.

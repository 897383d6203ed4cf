# A launch with a cold cache

All figures are from `dev` builds (-O1) on a shared 32-core machine with three local nodes. The kernel cached no names, so a warm `task` took about 900 ms.
The servers of `task` and `render` were an -O2 build without these changes. Old and new builds alternated.

## What reaches a server

`bench task --headline --sessions 1 --count-requests`; for a first task also `--duration 6 --idle-time 6`. One run each.

| Requests | Warm task | First task | First task with prefetch |
|---|---|---|---|
| Leased lookups | 5 | 646 | 228 |
| Leased getattrs | 5 | 160 | 205 |
| Leased listings | 0 | 121 | 192 |
| `opendir`, `open`, `readlink` | 0 | 72, 75, 24 | 72, 75, 24 |
| Reads | 61 | 138 | 138 |
| Writes | 44 | 44 | 44 |
| `shard_read_inodes`, mostly export checks | 161 | 6,508 | 3,507 |

Two guesses were wrong. A warm launch already sends almost no reads: those that remain match the task's new shot and its unread tiles.
Idleness needs no new mechanism either, because one renewal revalidates all keys for an hour. The cost is the first task's 1,100 serial metadata requests.

## Prefetch

[The rules](../../docs/internals/clients.md#client-cache) use only existing requests and keys, so they work with servers of 0.4.0. A directory costs three concurrent requests.

| ms | Before | After |
|---|---|---|
| First `task` | 1,280; 1,689; 1,387; 1,351 | 1,025; 1,110; 957; 1,063 |
| Cold `find` of 1,501 entries | 149; 170; 116 | 47; 49; 32 |
| Cold `du` | 292; 294; 210 | 98; 102; 82 |
| Cold `ls -lR` | 430; 441; 344 | 330; 330; 253 |
| Cold Python import | 410; 445; 331 | 364; 375; 266 |
| `tar x` | 3,856; 3,708; 3,154 | 3,925; 3,823; 3,207 |
| `cp -a` | 5,901; 4,891; 4,582 | 6,542; 6,745; 3,396 |
| `rm -r` | 1,093; 1,109; 993 | 1,139; 1,281; 666 |
| Native `render`, 16 new sessions for 4 s: p50 | 58; 57 | 49; 51 |
| Its p99 | 106; 110 | **137; 127** |

- The p99 of `render` rose. The probable cause is that every new session spends its initial credits at once; that was not verified. `cp -a` and `rm -r` are inconclusive.
- The gain is concurrency, not fewer requests. The last three pairs of `task` had `--duration 3 --idle-time 3`, and counted 1,584 to 1,925 client requests before and 1,639 to 1,859 after.
  Why both exceed the first pair's 1,392 and 1,081 is unknown.
- A prefetched directory's first change pays a recall.
- Beside a release and ten moves per second, 0 of 42 tasks were stale.

| Option | Why not (by reasoning) |
|---|---|
| Prefetch at every miss | One call in twenty of `farm` goes to a directory that is used once. |
| Start at every directory of a path | Each worker would hold the content key of its sequence, and every shot move would involve it. |
| One request for a subtree | A package's directories are on many shards, so the gateway would make the same reads. It needs a new method. |

## With the kernel cache

Requests of a first `task` that took more than 80 us, from the tracepoints `fuse_request_send` and `fuse_request_end`, in one run each of -O2 builds:

| | Lookup | Getattr | `opendir` | Listing | `open` | Read | Sum |
|---|---|---|---|---|---|---|---|
| Before | 141 | 90 | 73 | 35 | 75 | 138 | 552 |
| Prefetch of listing capabilities, and whole reads of small files | 141 | 76 | 31 | 31 | 75 | 92 | 446 |

The servers get 214 `opendir` requests instead of 72, and 46 fewer reads. Times were too noisy to compare.

- A capability cannot be requested after the reply to `opendir`, because a `chmod` could precede that request.
- A whole read costs a reader of headers up to 256 KiB per file, which takes about one round trip at 10 Gbit/s. It applies only to a descriptor's first read, so a database's transactions do not repeat it.

### The p99 of `render`

The guess above was wrong: a first task of `render` prefetches at most 16 directories. But `render` misses a name in every directory of each path, and three such misses started a
prefetch of five levels. Such a prefetch no longer descends. Per task, with `--sessions 16 --duration 4 --rate 80`:

| | Leased listings | Leased getattrs | Leased lookups | Requests at shards |
|---|---|---|---|---|
| No prefetch after lookups | 1.2; 1.2 | 3.3; 3.2 | 55; 52 | 137; 112 |
| Before | 17.7; 23.5 | 20.9; 26.8 | 45; 46 | 180; 189 |
| After | 10.1; 10.3 | 13.2; 13.5 | 47; 45 | 160; 155 |

That halves the waste, and changes no count of `task`. The rest is the prefetch of a directory in which a file was found, which 20 tasks per session do not repay. At a load
of 50, the p99 varied from 170 to 340 ms in all three, so its recovery is unverified.

## Eviction at the broker

The broker freed values by revoking keys in turn, so a walk of 300,000 names cost another client 32 to 46% misses. It now drops values without a recall, and at its
limits on keys recalls only from the largest holder. A shard's recall waits for such a recall as it does for any other revocation of the key.

In one run with both changes, a worker with 1,000 names had 0% misses beside that walk. Repeated passes over 300,000 names missed 0%, against 97% in an earlier run of the old code.

A shard still evicts in turn above 16,384 keys. Evicting the newest key would resist a scan, but keys never expire: the table is always full in a studio, and new working sets would be evicted first.

## The daemon

`perf` of an -O2 daemon with 16 tasks on one mount, before these changes: 68% is in the kernel, and 18% in reelfs. Reading the caller's groups from `/proc` is 26%, its system call 15%,
writing replies 18% and reading requests 10%. So fewer requests and fewer reads of `/proc` come before a second event loop.
FUSE over io_uring was not measured: the machine's `fuse.enable_uring` was off.

Of an idle mount's 27 threads, eight were for TLS handshakes, and six for two pools that start further threads on demand anyway. Each of the three now has one.

## Next

- **A key for a symbolic link's name.** After a release, the package directory's content key is refused for 0.5 s or more, and each walk through `current` asks a server. Beside releases and moves
  a task sent 168 lookups, against 12. Covering the entry by `LeaseScope::kPath` would leave one. Shards must then recall that key for links, which needs a feature version.
- **The listing capability** is a fourth request per prefetched directory. A leased listing could carry it, which needs a feature version.
- **An `open`** is a round trip per file, 75 in a first task. A leased listing could carry the tokens and inline content of a few small files.
- **A log line** is one commit, 0.5 ms here. Buffering it would change what other clients see.

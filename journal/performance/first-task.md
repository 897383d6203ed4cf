# The first task of a mount, and a task after idleness

Builds at -O2 with `--kernel-cache-mode full`, three local nodes, and a 32-core machine whose load average was 20 to 90. Old and new builds alternated. No request or stored format changed.

```sh
reelfs bench task --headline --sessions 1 --duration 4 --idle-time 3
```

## Where the time went

The tracepoints `fuse_request_send` and `fuse_request_end` gave one timeline per task. A first task took 359 ms, and one after idleness 182. MooseFS took 401 and 374 ms at the same load, in one run.

| Part of the first task | Serial round trips | ms | Cause |
|---|---|---|---|
| 24 package directories | 110 | 75 | Their parent is never listed, so nothing prefetched its members. |
| The first three packages | 45 | 25 | They precede the burst, and were not prefetched later. |
| 24 libraries | 48 | 55 | An open and a read each. |
| 48 bytecode files | 48 | 17 | An open each. |
| Tiles | 77 | 50 | Random reads of 16 KiB in files of 8 MiB. |
| Log and frames | 70 | 50 | Commits. |

The guess that idleness costs round trips was wrong. One renewal revalidates everything. But the kernel's timeouts have ended, and each of about 250 directories and links costs a lookup, a getattr
and an ACL read per walk until its fill. The task sent 5,500 FUSE requests either way.

## Changes

| Change | Its own gain |
|---|---|
| The members of an unlisted collection are prefetched | `versions` phase 110 to 152 ms before, 70 to 95 depth first, and 25 to 55 breadth first. `libraries` absorbs part of the last step: the launch fell from 185-210 to 161-203 ms. |
| `FilePrefetcher` | Slow opens 75 before, 12 after. Slow reads of libraries 24 before, about 5 after. |
| `WorkingSet` | A task after idleness: 5,494 FUSE requests before, 4,200 after, fills included. Its launch: 90, 59, 95 ms before; 72, 54, 41 after. |
| A fill after a listing | Its `imports` phase: 20, 18, 11 ms before; 15, 8, 15 after. Getattrs: 884 before, 754 after. |
| A wide directory is prefetched if the burst begins during its walk | Cold `ls -lR` of 1,500 entries: 56 ms in slow requests before, 28 after. |
| Concurrent listings share page reads | `posix:list_directory`: 1,599 page requests before, 913 after. The slowest call: 908 ms before, 497 after, in one run each. |

- **The fill after a listing.** `readdir` makes the kernel invalidate the directory's access time. The next `stat` therefore sent a getattr, whose reply ended the attribute timeout. Python lists
  and then stats every search path, so each import walked an uncached directory.
- **The first trigger of `WorkingSet`** was any 16 members within 50 ms. Two or three deep paths of `farm` reach that: five needless batches of 270 nodes in 12 s on 14 mounts, and 1 to 9% more CPU time
  per call in nine simultaneous pairs. It now counts paths. Against the same build without batches, `farm` then used 308, 306, 308 and 330 us per call instead of 301, 299, 309 and 319. In three further pairs its fills
  differed by +0.7, -1 and +6%, and the workers' own requests by as much, so a remaining cost of about 2% is neither shown nor excluded.
- **Prefetched content** is valid if the file's leased change counter at the open equals the one in the reply that preceded the read. It needs no recall of its own, and is dropped at its first use, because the page cache then has it.
- **The first limit on unused files** was 256, with one queue. A real Python exhausted it with wrong guesses in other directories, after which no sibling was prefetched. Guesses now get half of a limit of 1,024.

## Results

| ms | Before | After |
|---|---|---|
| First task | 416; 372; 462 | 348; 250; 253 |
| Task after idleness | 184; 143; 183 | 213; 117; 125 |
| First run of a real Python program | 1,028; 814; 887; 806 | 713; 790; 696; 704 |

The final build and MooseFS then ran simultaneously, three times, with 60 s of idleness and at a load of about 130:

| ms | reelfs | MooseFS |
|---|---|---|
| First task | 362; 383; 417 | 273; 652; 510 |
| Task after idleness | 222; 210; 222 | 293; 217; 283 |
| The faster of the two launches | 90; 83; 63 | 231; 182; 211 |

So at that load the task after idleness misses its floor of 2, although its launch meets it. Its tiles, log and frames take the other 130 to 160 ms.

The Python program has 100 search paths of the form `packages/NAME/VERSION/python`, and imports 50 of those packages and seven standard modules. Its first run sends about
3,300 requests instead of 1,800, because it uses neither `bin` nor `lib` of any package, and only five of a package's seven modules. A first launch is now limited by the throughput of the gateway's lane, which serves three or four requests per directory.

Native `render` sends the same requests as before: 150 and 174 at shards per task, against 152 and 153.

## Not done

| Option | Why not (by reasoning) |
|---|---|
| Read a whole texture after a few tiles | It saves 13 round trips per texture, and transfers 30 times the data. |
| Fill a node at its first use | It saves about 400 of 5,700 requests of a first task, and wastes a fill on each directory that is used once. |
| Share a page read that started before the listing | The detection of renamed entries assumes that pages are read in order of time. |
| Let the renewal of an idle session skip the 20 ms between a broker's confirmations | It saves 10 ms on average, and only on a busy lane. It was not built. |
| Prefetch no listing capabilities below a collection | It trades 140 concurrent requests for 72 serial ones. |

**`posix:list_directory` stays below its floor.** After the first `readdir`, an entry costs three FUSE requests: the lookup and the getattr of the file, and a getattr of the directory. The attributes of a split directory are not leased
soon after creates, so the kernel cannot cache them. MooseFS lets the kernel cache files on a timer. Reaching half of its rate needs the kernel to cache the attributes of files under a lease.
Likewise, three quarters of a cold `ls -lR` are now its 6,900 FUSE requests, four per file.

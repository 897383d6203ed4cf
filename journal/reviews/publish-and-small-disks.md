# Independent tests: file copies, the export cache's confirmation, small disks

All runs used development builds on a machine with a load of 60 to 85.

## The times in the write, and `listxattr` from the open

`suspects/times_of_buffered_writes.py` tests [both changes](../performance/file-copies.md) on two mounts. Files have 1 byte to just over 1 MiB, a third are written through a mapping, and the times include
negative ones and the year 2286. The other mount reads the times before and after the close. An open file is listed before and after a `setxattr` and a `removexattr` of either mount.

| Run | Files with times | Listed files | Violations |
|---|---|---|---|
| 12 kills, pauses and partitions, which cause resends | 2,534 | 5,984 | 0 |
| 9 more, after the kernel cache was merged (off by default) | 1,427 | 3,572 | 0 |
| Nodes of 0.4.0 restart 14 times with this build; one mount of each release | 2,980 | 6,063 | 0 |
| Mounts on Linux 6.1, no faults | 32 | 79 | 0 |

On Linux 6.1, `cp -a` also kept all modes, sizes and times, and a writer who is not the owner got `EPERM` and kept its data.
The script has no control, and does not count the resends. `recover` can lower a change counter, but it ends every session, and the counter without attributes belongs to one.

## The confirmation of the export cache

No defect was found in [the rule](../design/export-cache.md).

| Attempt | Why it fails |
|---|---|
| A confirmation is in flight while the clock stops. | It started before the new agreement time, and the comparison is strict. A waiting request gets the next one. |
| A request waits in the socket during the stop. | An accepted request has `sent <= now - largest_offset + 0.2 s`, so it was sent within 1 s of the confirmation's start, before any fence could end. |
| The process pauses between reading its loop's time and reading a request. | That looks like a stopped clock, and costs one confirmation. |
| The broker's registration is replaced, or a key is recalled and granted again. | The keys are cleared with the registration, and the tables before a grant is accepted. |
| `recover` and its repair undo moves into the export. | `suspects/recovery_undoes_moves_into_export.py` had no violation in three runs, which undid 7, 13 and 10 of 48 moves. The last two sent lookups throughout the command. |

The argument needs the offset between the clocks not to grow unobserved. A backward step of the client's clock, or its drift during idleness, hides a stop of the same length until the client's next request.
`fsck --repair` changed parents only as a part of `recover`; no other damage was planted.

## Three changed tests

| Commit | Verdict |
|---|---|
| dacbf6b1, `KnownIssueWritesToSmallDisksFinish` | It accepts no further failure: only the summary prints `failure_count`. It no longer reports that the bug is gone. |
| ebfb988f, `LockFileFenceTest` | The assertions are equivalent. The relay's planted bug could be found in any of 12 seeds, while the test ran 6. Both now use the same 6. |
| 9e41ca57, `IdleLoadTest` | Stricter: half the entries, with the same tolerance. |

## Pacing in the Raft receive path (85001e78, 9122772c)

No defect was found by reading. An ignored `AppendRequest` is a lost message, and one without entries always passes. No tick or chunk can reset a snapshot's writer while a chunk sleeps.
The nodes that were restarted above caught up on disks of 4 GiB. A learner that lacks space also ignores the entry that makes it a voter, so it cannot use its reserve for that.

## `LeadersWithLargeDisksDoNotFillAFollower`

It failed with 3 of 20 seeds after 9122772c, and with 3 of 24 in another schedule. The five other cases passed all 20.

At the minimum rate, each of six shards may make one step of 124 KiB per 30 s, and they resume together. Such a burst took the disk from its margin of 1,536 KiB to below the 768 KiB that a compaction needs.
Nothing then freed the replaced rows, and the removals used the rest.

| Change | Failed of 48 seeds | Least available KiB | Seeds below 768 KiB |
|---|---|---|---|
| The 30 s below the margin shrink with the disk | 0 | 167 | 7 |
| The margin includes 256 KiB per replica, up to 3/32 of the disk | 0 | 1,323 | 0 |

The first leaves the bursts: between two of them, the log's compaction lifts the disk above its margin, which restarts that time.
With the second, `TwoSilentNodesBesideAFullOneCauseNoError` did not finish, probably because the margin also decides when a full voter is dropped. Neither was kept; 029d8674 bounds the spending below the margin instead.

## A test that the idle renewals changed

`LeasesAndTheirHoldersAreLimitedUntilTheyExpire` assumed that the fixture's session, which has published, is no holder after 15 s. It now releases that lease first; its assertions are the same.

## Two tests that depend on the schedule

- `IsolatedGatewayEndsAccessBeforeTheMoveReturns` missed its planted bug with 2 of 8 seeds. Each round now isolates the gateway at another age of its map lease: 0 of 20.
- `PowerLossAtAnyPointLosesNeitherDataNorWork` failed with 1 of 30 seeds in one schedule. A debugger counted all six commits, but two power cuts came before their coverage points, and the test allowed one. It now reads the extents of every file.

## A second review, of the changes that came with these tests

| Test | Verdict |
|---|---|
| `LeasesAndTheirHoldersAreLimitedUntilTheyExpire` | The limits and assertions are the same. The release only removes a holder that the test never counted. |
| `IsolatedGatewayEndsAccessBeforeTheMoveReturns` | The correct code and the planted bug run the same eight rounds, and the first is the former one. |
| `PowerLossAtAnyPointLosesNeitherDataNorWork` | Stricter: it allowed one file that was never encoded, and now allows none. |

`suspects/idle_publisher_sees_moves.py` moves the shot of three idle publishers 36 times: while one is paused or disconnected, while a node is killed, paused or cut off, and without a fault.
None saw the old name. The longest move took 4 ms without a fault, 1,154 ms beside a paused publisher, and 1,555 ms beside a paused node, before the early release of leases.

The idle renewals were kept. In 20 s, eight idle mounts used 25 ms of CPU time before a publish, and 62 and 61 ms after it. The servers used 833 ms, and then 908 and 865.
For 9,500 idle publishers that is 12,700 renewals per second, 0.02% of a core on each worker, and under 0.1 cores on each of 48 nodes. A busy mount renews more often, so the peak does not change.
The real cost is that a worker which loses power up to ten minutes after a publish delays one change of its paths by 1.1 s. Before, it had to die within a second of a call.

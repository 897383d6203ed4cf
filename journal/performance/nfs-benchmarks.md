# Benchmarks and the checker over NFS

## A client of our own

Thousands of kernel clients do not fit on one machine, and Debian's libnfs does not speak NFSv4.1. `src/nfs_client` is a
small client on the runtime's interfaces, so it also runs in the simulation. It shares the server's XDR types, so a
mistake in those would cancel out; it works unchanged against NFS-Ganesha, which guards against that.

The checker did not get a second set of workloads. A worker has an NFS session beside its native one and uses it for
every call that NFS can express, so one history also checks the two protocols against each other. Exchanges, appends,
holes and the attributes of directories stay native. A COMPOUND is not atomic, so a lookup or create whose object is
removed before its GETATTR is recorded with an unknown outcome. 860 seeds with `--nfs-probability 1` found no violation.

## The first comparison with NFS-Ganesha

Three local nodes with three durable copies, against one NFS-Ganesha 4.3 (VFS, default settings, no grace period) on the
same disk and with the same client. Closed loop, 4 to 10 s per run, alternately, everything at nice -19. The 32 cores
were shared with compilers and other benchmarks, so these figures are rough, and CPU times are inflated.

| Workload | Sessions | Load average | reelfs, per second | NFS-Ganesha, per second |
|---|---|---|---|---|
| `hot-create` | 256 | 63-68 | 15,044 (a) | 635 |
| `hot-create` | 1,000 | 71 | 14,493 | 2,173 |
| `hot-create` | 3,000 | 137-179 | 15,773; 14,436 | 750; 98 (b) |
| `hot-create` | 3,000 | 96 | 25,071 (a) | |
| `peak` | 1,000 | 59 | 36,867 | 12,516 |
| `peak` | 1,000 | 128-177 | 31,737; 30,251 | 8,133; 4,404 |
| `render` | 64 | 80-90 | 77 (a) | 155 |
| `render` | 128 | 64-66 | 70 | 103 |
| `render` | 256 | 120-153 | 64; 64 (b) | 72; 85 |

(a) With ReadIndex rounds to only a quorum, and cheaper row storage. (b) An operation took about half of the run or more, so the
count is too low. NFS-Ganesha's best `hot-create` was 3,946/s, with 32 sessions for 1 s at a load average of 36.

### Where it missed the goals

- **`hot-create` did not reach 40,000/s on this busy machine.** On a quiet one it later ran at 56,000 to 58,000/s. A file costs 400 to 720 us of server CPU, against 86 us natively under
  similar load. It takes three commits instead of one (the create, the open and the close) and two client round trips on
  a connection of its own, where native sessions share connections and system calls. The profile is flat: a third is
  system calls, and no lane was more than half busy. Not tried: logging the open with the create, or answering CLOSE
  before its commit.
- **`render` is slower than NFS-Ganesha.** Its 200 lookups are serial and uncached. NFS-Ganesha answers them from memory;
  here each goes to a shard's leader and waits for a ReadIndex round. A kernel client caches most of them, which this
  client does not model.

## A leased cache in each lane

`SERVER=ganesha scripts/benchmark` made the comparison repeatable. Its first run reported 233 wrong answers of
NFS-Ganesha. They were the load generator's: ext4 reuses inode numbers, and it kept the first handle of a number.

All runs shared the machine with idle-priority compilers and other tests. The same build ran `render` at 230/s and at
480/s within ten minutes, so only alternating runs are comparable.

A lane now holds directory leases through its own gateway, as a native client would. It is a second, smaller
implementation than the client library's, which is in a higher layer, is tied to its routing, and waits for leases. This
one never waits: it asks for a lease after three misses in a second.

| Change | `render --sessions 256`, before | After |
|---|---|---|
| Names and attributes, together with the loss of the state id cache; one run each | 497/s, 33.7 ms of CPU per task, launch 319 ms | 721/s, 23.7 ms, 126 ms |
| Files of up to 64 KiB | 422; 442; 425 | 477; 473; 469 |

One run each with 1,000 sessions, before and after the first change: `peak` 65,338 and 73,069/s; `hot-publish` 13,385 and
13,320/s. `hot-create` with 3,000 sessions, which the cache cannot help: 65,607; 63,779; 65,463 before this work and
64,120; 61,331; 64,760 at 73ab6f3, at a load average of 23. At a load average of 55 to 70, 73ab6f3 reached only 33,954;
27,019; 30,704.

With the check of the lease's expiry removed, the history checker fails 5 of 200 seeds. With it, 1,000 seeds pass.

The ratio in `render` depends on the session count, because NFS-Ganesha is fastest with few:

| Sessions | Build | reelfs | NFS-Ganesha |
|---|---|---|---|
| 32 | 73ab6f3 | 176 | 163 |
| 64 | 33029aa | 228; 223 | 132; 132 |
| 128 | 33029aa | 404; 356; 344 | 138; 150; 185 |
| 256 | 33029aa | 231; 228; 294 | 50; 57; 53, with tasks that took the whole run |

`hot-publish` with 32 sessions ran at 3,596 against 545/s.

`peak` with 256 sessions at 33029aa: 58,216; 74,822; 12,850 against 13,416; 13,217; 2,979.

### Why it is off by default

It was on at first, and 1,800 seeds with NFS passed. Then seed 11357 stopped a node's monotonic clock for 2 s, and that
node returned a mode that an acknowledged `chmod` had replaced. No answer of a server may depend on its clock, and a cache
that saves the round trip must. So the cache was removed: as an option no fault test ran it, and it repeated the lease logic of the client. It was last in
5bbce17.
Without it, `render` has 1.4 times NFS-Ganesha's rate, and misses the goal of 2.

### What remains

- The kernel has 58% of the servers' profile in `render`, mostly TCP and wake-ups; no function of reelfs reaches 1%. A task
  still makes 40 commits for the OPEN and CLOSE of its textures. Not tried: opens for reading that are not logged.
- The metadata lanes were 80% busy and the data lanes 40 to 50%, because connections are spread evenly. Not tried:
  giving the data lanes more of them.
- `tar x` through a kernel client takes 1.7 times as long as on NFS-Ganesha (2.5 in another run), with a quarter fewer
  round trips. Half of them are SETATTR, and each is a replicated commit here. That cause was not confirmed by a profile.

## Side by side on a busy machine

Alternating runs of 4 or 5 s at a load average of 22 to 47. The build is 3813117, or 73ab6f3 (a) or 33029aa (b), which had the
cache. With 3,000 sessions, NFS-Ganesha's slowest calls take most of the run. In the
[runs without other load](release-figures.md#nfs), NFS-Ganesha was twice as fast in `peak` and `hot-publish`.

| Workload | Sessions | reelfs, per second | NFS-Ganesha, per second | Ratio of medians; the goal is 2 |
|---|---|---|---|---|
| `render` | 128 | 201; 224; 188 | 131; 141; 141 | **1.4** |
| `peak` | 256 | 70,960; 59,804; 54,619 | 8,672; 9,632; 8,384 | 6.9 |
| `hot-create` (b) | 3,000 | 68,992; 46,527; 50,003 | 1,886; 151; 258 | Above 25 |
| `hot-create` (a), one run | 32 | 9,951 | 4,026 | 2.5 |
| `hot-publish` (b) | 256 | 13,008; 12,492; 13,602 | 775; 713; 621 | 18 |

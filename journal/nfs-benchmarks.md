# Benchmarks and the checker over NFS

## A client of our own

Thousands of kernel clients do not fit on one machine, and Debian's libnfs does not speak NFSv4.1. `tools/nfs_client` is a
small client on the runtime's interfaces, so it also runs in the simulation. It shares the server's XDR types, so a
mistake in those would cancel out; it works unchanged against NFS-Ganesha, which guards against that.

The checker did not get a second set of workloads. A worker has an NFS session beside its native one and uses it for
every call that NFS can express, so one history also checks the two protocols against each other. Exchanges, appends,
holes and the attributes of directories stay native. A COMPOUND is not atomic, so a lookup or create whose object is
removed before its GETATTR is recorded with an unknown outcome. 860 seeds with `--nfs-probability 1` found no violation.

## Against NFS-Ganesha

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

## Where the goals are missed

- **`hot-create` did not reach 40,000/s on this busy machine.** On a quiet one it later ran at 56,000 to 58,000/s. A file costs 400 to 720 us of server CPU, against 86 us natively under
  similar load. It takes three commits instead of one (the create, the open and the close) and two client round trips on
  a connection of its own, where native sessions share connections and system calls. The profile is flat: a third is
  system calls, and no lane was more than half busy. Not tried: logging the open with the create, or answering CLOSE
  before its commit.
- **`render` is slower than NFS-Ganesha.** Its 200 lookups are serial and uncached. NFS-Ganesha answers them from memory;
  here each goes to a shard's leader and waits for a ReadIndex round. A kernel client caches most of them, which this
  client does not model. Not tried: serving NFS lookups from the leases that gateways already broker.

# The upgrade from 0.4.0, the daemon's environment, and the workload `task`

An independent test of [the supported upgrades](../design/supported-upgrades.md), [the restricted daemon](../bugs/mount-daemon/restricted-environment.md) and
[the workload](../design/task-workload.md). The builds had the preset `dev`, and the load average was 40 to 150 on 32 cores, so no time here is a benchmark.

## Found

**`task` could not see MooseFS's cache.** It had no stale task even with 196 releases and 1,962 moves in 10 s. Probes between two mounts showed why:

| Change | Seen after |
|---|---|
| A replaced symbolic link or file, a new name in a lookup or listing, a new size | At most 3 ms |
| A moved directory, a directory's modification time | 1.0 s |

A worker returned to a shot only after a launch, which outlasts that second, and compared no times. A task now reads the time of each package's directory, as rez does to validate
its cached versions. That adds 24 calls, or 0.7%, to the task of [the baseline](../performance/task-baseline.md). With one release per second, 7 of 29 tasks on MooseFS were stale, and 0 of 9 without releases.
With 30 per second, 0 of 113 on ext4 were. GlusterFS was not run.

The first attempt still found nothing. It asked the releasing mount whether the directory's time had advanced, and MooseFS gave that mount the former time too. The new marker file's time replaces that question.

**Every invalid value in fstab gave `unknown argument --`.** CLI11 lists that separator among the remaining arguments. The error now names the value.

## Not changed

- `mount` of util-linux 2.38 removes `suid` and `dev` before it runs a helper, so the mount stays `nosuid,nodev`. The manual page says so.
- A mount of a read-only export becomes writable with its export, even after `remount,ro`. Reconfiguring only the superblock with `fspick` kept the flag, but failed
  `MountKeepsItsSyncFlagWhenItBecomesWritable`: a remount for any other flag repeats `ro`, and would make it permanent. The manual page says so.
- Four simultaneous `reelfs mount` commands over one dead mount all mounted, one above the other.
- A dead mount that is named as `PATH/.` is not replaced; the error is `ENOTCONN`.

## Held

| Test | Result |
|---|---|
| The six stored clusters | Same content, and a clean `fsck` |
| `check-upgrade` with three and five nodes, which also restarts 0.4.0 afterwards on a former and an empty directory | 30,915 frames and 429 files read back |
| `check-promises` with old and new mounts, changed so that three nodes of four alternate between the releases at every start. Faults were kills, pauses, partitions, reboots, and emptied, restored and replaced disks. All nodes were killed 1 to 4 s after the last one's upgrade. | Three runs, two with data disks: 573,869 calls and no violation |
| Three nodes with data disks at `RLIMIT_NPROC` 1 for 15 s | Four copies of 30 MiB waited, and were then intact |
| 900 `execve` calls through `..` beside 252 moves of the working directory, on a daemon that takes the kernel for 2.6 and one without `CAP_SYS_PTRACE` | No hang or wrong content; one reader thread; one warning. No kernel before 5.7 was run. |
| A mount over a busy, dead one: both commands, with links, final slashes and spaces | 12 of 12 replaced it. A stopped daemon's mount was kept. |
| Remounts through mount(8), also of a bind mount | `ro`, `rw` and `exec` applied |
| `farm --headline` in three processes, and in two with `--mount-config`; `task` with `--mount-config` | No error |

One `fsck` counted 22,000 more inodes than entries, which looked like a leak. The recorder creates and removes files to provoke splits; in a repetition the excess was reclaimed in under a minute.

## Two timeouts

- **`task --headline` in the Linux 6.1 guest is slow, and does not hang.** Its one CPU was never idle. The setup took about 75 s, and four tasks 93 s. The longest call took 0.44 s, and no answer was wrong.
- **CephFS** finished in 160 s: 29 s for its start, about 20 s for the setup, 24 s for the first tasks, and over 70 s for the verification. That is a serial pass over
  128 shots, and its thread mostly waited. A faster machine writes more frames to verify, which probably caused the timeouts of the baseline. The cause of the waits is unknown.

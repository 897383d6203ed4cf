# Bugs of tests

**Invariants.** A wrong test is replaced by one that is as strict.

**Rejected.** [A longer limit for one seed](simulation-orphan-backlog.md) was reverted.

- [The fault `corrupt_fragments` failed on a missing segment](corruption-fault-misses-segment.md)
- [The fault injector formatted an unmounted disk](injector-formats-unmounted-disk.md)
- [The history recorder reported an append as pending for 33 s](recorder-follows-appends.md)
- [A backlog of removed files failed the garbage check (no product bug)](simulation-orphan-backlog.md)
- [The soak test could fail in its cleanup](soak-cleanup.md)
- [A test of mapped stores could wait for the node that it had stopped](split-write-test-hangs.md)
- [A test in the Linux guest times out without any output](guest-hangs-silently.md)
- [A test delayed a fill instead of its own reply](delay-selects-a-fill.md)
- [The tests did not install `mount.nfs`](nfs-common-is-not-installed.md)
- [A node served a request after the test had stopped it](stopped-node-serves-request.md)
- [Three nodes did not start in an emulated guest](emulated-guest-starts-no-cluster.md)
- [Two expected failures did not fail on Linux 7.3](expected-failures-depend-on-kernel.md)
- [Repeated runs of the tests of real processes on Linux 7.3](repeated-runs-on-linux-7.3.md)
- [Unexplained stalls of the last tests (open)](unexplained-stalls-of-0.5.0.md)
- [A test took a reply that was counted late for a cached name](reply-is-counted-late.md)

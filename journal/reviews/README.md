# Reviews

Independent checks, outside suites, and leads from reading.

- [Independent test of ACLs](acls.md)
- [Test of chunk labels and the new `recover`](chunk-labels.md)
- [Review of the code that the simulation does not run](design-review.md)
- [Controls for the mount's limits that were blamed on Linux](linux-controls-mount.md)
- [Controls for the limits of Linux's NFS client](linux-controls-nfs.md)
- [Independent test of lock files and expiries](lock-files-and-expiry.md)
- [The structure of `src/metadata`](metadata-structure.md)
- [Guesses in the mount, and the leads of four reports](mount-name-leads.md)
- [pynfs, Connectathon and fsx](nfs-conformance.md)
- [Independent test of single NFS handles, the authorizer and reclaims](nfs-handles-and-reclaims.md)
- [Outside test suites](outside-suites.md)
- [Independent test of the parent check and of file handles](parent-check-and-file-handles.md)
- [Planted bugs](planted-bugs.md)
- [Independent test of the directory prefetch and the broker's eviction](prefetch-and-eviction.md)
- [The promise check on real processes](promise-check.md)
- [The promises of release 0.5.0, and their checks](promises-of-0.5.0.md)
- [Two suspected bugs of `recover` that led to no change](recovery-leads.md)
- [Independent test of space admission](space-admission.md)
- [Leads in storage](storage-leads.md)
- [Three remedies that did not apply](storage-remedies-seen-once.md)
- [The upgrade from 0.4.0, the daemon's environment, and the workload `task`](upgrade-daemon-and-task.md)
- [The kernel cache, checked against twelve rules](kernel-cache-rules.md)
- [Independent test of `mount --restart`](mount-restart.md)
- [Independent test of usage and quotas](usage-and-quotas.md)
- [Independent test of the kernel cache](kernel-cache-test.md)
- [Independent test of the early release of leases](early-lease-release.md)
- [Independent tests: file copies, the export cache's confirmation, small disks](publish-and-small-disks.md)
- [Independent test of the kernel cache as the default](kernel-cache-default.md)
- [Review of the log's bound](log-backlog.md)
- [Second independent test of the trash](trash.md)
- [Independent test of one NFS file system per export](nfs-file-system-per-export.md)
- [10,000 seeds, the upgrade and the first use of release 0.5.0](seeds-of-0.5.0.md)
- [Independent test of the expiry clock, the upgrade from f4194b65 and backups](expiry-upgrade-and-backups.md)
- [Independent test of the mount's fence, lock grants and failed writes](fence-grants-and-failed-writes.md)
- [Histories with five replicas, the fence relay and the export cache](histories-of-version-5.md)
- [Second independent test of the kernel cache, the prefetch and restarts](kernel-cache-second-test.md)
- [Independent test of import, the trash and quotas at their limits](operator-tools-at-limits.md)
- [The reproduction scripts of f4194b65, run on 2c1870f8](scripts-of-f4194b65-on-version-5.md)
- [Review of ten replaced tests](replaced-tests-of-version-5.md)
- [Review of the changed tests and of replicated state, 3005b7f4 to 02f059bf](changed-tests-and-gates.md)
- [Review of `--kernel-cache-mode checked`](checked-mode.md)
- [Review of the changed tests, gates and promises up to 7e6bb938](changed-tests-and-promises.md)
- [Independent test of the operator's tools in 0.5.0](operator-tools-of-0.5.0.md)
- [Histories of the core and the mounts](histories-of-0.5.0.md)
- [Review of the last fixes to the mount's writes, locks and exports](last-fixes-of-mounts.md)
- [Review of the last fixes of the servers, NFS and the commands](last-fixes-of-servers.md)
- [The limits of the release candidate, on 145 machines](limits-of-0.5.0.md)
- [Review of the last changes before release 0.5.0](changed-tests-of-0.5.0.md)
- [The last check of release 0.5.0](last-check-of-0.5.0.md)
- [The scripts, seeds and long checks of release 0.5.0](release-checks-of-0.5.0.md)

# Three nodes did not start in an emulated guest

**Found by** four developers (models), for whom `MountOlderKernelTest.SupervisorEndsTheCallsOfAKilledDaemon` failed in every run. Each suspected the machine's load.

**Cause.** On a processor with AMX the guest is QEMU with one thread. The fixture gives every cluster the lanes of a machine with 32 cores, and three nodes with seven lanes each did not serve within 100 s, also with 3005b7f4.
With two lanes each they served after 25 s. At f4194b65, a guest's cluster was sized for the guest's own cores.

**Fix.** A cluster of several nodes in a guest has that size again. The test's faults and checks are unchanged. Nobody else has checked this change.

# Two NFS machines with one host name both got an exclusive lock

**Found by** the independent test of suspected bugs, find 19.

**Cause.** As RFC 8881 allows, a new boot verifier ended the earlier client with that name.

**Fix.** Clients at different addresses coexist. At one address, CREATE_SESSION gets NFS4ERR_DELAY while the earlier client has opens. If that renews its lease, both coexist. After 85 s of silence it is ended.
The first fix waited only 28 s, which broke the promise for a client that reconnects within 60 s.

**Tests.** The two `NfsLockState.MachineWithTheSameName` tests and `DisconnectedMachineKeepsItsLockBesideACloneAtItsAddress` failed without their fixes. The script passes.

**Cost.** A mount after a fast reboot waits up to 85 s if files were open; a Linux 6.1 guest waited 82 s. After a reboot with a new address, the old locks last 120 s.

**Remains.** A machine that is silent for 85 s while another with its name and address mounts cannot be told from a rebooted one.
Waiting for its expiry at 120 s would exceed the mount timeout of systemd. Admitting the new client at once would leave the late writes of an earlier boot unfenced.

EXCHANGE_ID has only the host name (fs/nfs/nfs4proc.c:6442) and the boot time (:6324), so a reboot with another address and a second machine beside a silent one send the same requests.
**NFS-Ganesha 4.3** with Linux 6.1 takes both for a reboot: a second running guest with the same name got the first one's exclusive lock.

**A change of the home shard's leader** prolonged the wait, as a retest found: a mount took 112 s, where the first fix took 57 s. A new leader does not know the last renewal,
and a shorter wait could end the locks of a running machine. A leader logged the idle time of an NFS client only after 35 s. It now does so from the moment at which another boot appears. A first attempt stopped at the client's next contact, and failed the test.
That costs one commit per second during such a wait. The time of the election still adds to the 85 s. `NfsLockState.LeaderChangeDoesNotProlongTheWaitAfterAReboot` was an expected failure.

An unrelated change of the message order then failed that test. Each change of leaders lost the begun tick of 1 s. While an idle time is preserved, the clock now has eight ticks, and commits, per second.

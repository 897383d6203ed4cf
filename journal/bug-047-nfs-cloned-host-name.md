# Two NFS machines with one host name both got an exclusive lock

**Found by** the independent test of suspected bugs, find 19.

**Cause.** As RFC 8881 allows, a new boot verifier ended the earlier client with that name.

**Fix.** Clients at different addresses coexist. At one address, CREATE_SESSION gets NFS4ERR_DELAY while the earlier client has opens. If that renews its lease, both coexist. After 28 s of silence it is ended.

**Tests.** The two `NfsLockState.MachineWithTheSameName` tests failed without the fix. The script passes.

**Cost.** A mount after a fast reboot waits up to 28 s. After a reboot with a new address, the old locks last 120 s.

**Remains.** A machine that is cut off for 28 s while another with its name and address mounts cannot be told from a rebooted one.

EXCHANGE_ID has only the host name (fs/nfs/nfs4proc.c:6442) and the boot time (:6324), so a reboot with another address and a second machine beside a silent one send the same requests.
**NFS-Ganesha 4.3** with Linux 6.1 takes both for a reboot: a second running guest with the same name got the first one's exclusive lock.

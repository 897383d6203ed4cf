# A size refresh made an NFS lock waiter sleep for 30 s

**Found by** a stress test of the [size refresh](nfs-lock-holder-zeroes-page.md), by a model, with Linux 6.1 in QEMU. No release has the refresh.

**Symptom.** Five processes on two NFS machines and a mount appended to one file under its lock, while other processes of those machines locked other files. Without a fault, a waiter took 30 s to notice a release.

**Cause.** Linux answers a callback with `NFS4ERR_DELAY` while it recovers an open (`nfs4_callback_sequence`). The server sent its three attempts without a pause, and then gave up.

**Fix.** That status is no attempt. The server repeats the callback after 5 ms, and doubles the pause up to 0.5 s. After 30 s the waiter asks by itself.

| Longest wait for the lock in 20 s, three runs each | |
|---|---|
| Before | 31.5 s; 31.8 s; 2.0 s |
| After | 1.7 s; 2.7 s; 2.0 s |

**Test.** `NfsCallback.NotificationIsRepeatedWhileTheClientDelaysIt` fails without the fix.

**Cost.** A machine's later notifications wait behind the delayed one, as they would be refused too.

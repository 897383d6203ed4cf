# With `nconnect`, `unlink` blocked for up to 2 minutes or failed with EINTR

**Found by** the independent retest of NFS, find 2.

**Cause.** With the fix of bug 11, each new connection made every other one refuse its next destructive request. Linux sends each repetition on the next connection and doubles its interruptible backoff.
The connections of an idle session were attached again.

**Fix.** A request inherits the epoch of its predecessor in its slot, across the connections of a node. A request that was sent before the attachment is still refused, and no clock is involved.
An attachment lasts as long as its connection. The doubled timeouts had the same mistake, and are now per node, not per lane (no test).

**Tests.** Three `NfsMultipleConnections` tests failed without the fix; the fourth checks that a late request is still refused. Both scripts pass.

**Remains.** A slot that has not followed a new connection can get one NFS4ERR_DELAY per node. A signal during any such backoff makes Linux return EINTR.

# An NFS request that equals a killed one gets its reply

**Found by** reading the [fix for reused sequences](009-nfs-reused-sequence.md). An independent tester (a model) of the NFS front end reproduced it without a fault, about once in 30 kills.

**Symptom.** `setxattr(XATTR_REPLACE)` of an existing attribute gave the `ENODATA` of a killed call, and did not run.

**Cause.** The two requests had one slot, sequence, user and arguments, and thus one request id.

**Fix.** A node remembers the RPC transaction ids of each slot's latest sequence. A Linux request that equals an earlier one, but has another id, gets `NFS4ERR_SEQ_FALSE_RETRY`, and Linux repeats it with the next sequence.
That status would make a resend run twice, so it needs two more conditions. The earlier request's connection is still open, and the new request's connection has carried that slot before.
The second means that the connection is older than the call, and Linux moves a call between its connections only when an administrator removes one.

| Option | Why not |
|---|---|
| The transaction id as a part of the request id | A resend with a new id would run twice. Linux 6.1 sends one after the removal of a transport (net/sunrpc/clnt.c:2214), and RFC 8881 allows it to every client. |
| Only requests of one connection | With `nconnect`, the next call takes another connection. |

**Tests.** `NfsAbandonedRequest.EqualRequestWithTheSequenceOfAKilledOneRuns` was an expected failure. `NfsMultipleConnections` has the case of `nconnect`. The script had no error in 335 rounds.

**Cost.** One more mutex for each request of Linux.

**Remains.** If the two calls reach different nodes, or a reconnection separates them, the second is what a resend after the removal of a transport would be (`KnownIssueEqualRequestOnANewConnectionRuns`).

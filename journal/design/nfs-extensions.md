# Callbacks, listings, groups and NFSv4.2

Any node serves any NFS session, so each of these had to work without state that a failover needs. The options were compared by reading
Linux's client, not by measurement.

## The sequence of the back channel

A client refuses a callback whose sequence is not the next one, and the previous callback may have come from another node.

| Option | Verdict |
|---|---|
| Log the sequence before sending | A node that dies in between leaves the log ahead of the client, by an unknown amount after several such failures. |
| Make the client create a new session after a failover | Ends the session on which resends depend. |
| Log it after the reply | Chosen. The client is at most one ahead, and says so by answering that the callback is a resend. |

A node asks for a new back channel only in the reply that denies a waiting lock. Asking whenever it has none would never end behind a
proxy that spreads one client's connections over several nodes. Waiters are not logged, so after a failover Linux waits for its own poll, up to 30 s.

## A renamed entry in a listing

Cookies are name hashes and have no room for state. The cookie verifier names a set of returned links in the node's memory instead, the same set that
a mount keeps. The risk is Linux's shared cache of directory pages: a page from which an entry was omitted must not serve a later listing. Since 5.18
the kernel discards the other pages when the verifier of cookie 0 changes, and older kernels fill pages in order, so each listing gets a new verifier.

The first version took the set out of the table while a page was read, and dropped it after the last page. A failed read or a resent last page
therefore lost it on the same node, and a late copy of an earlier page cleared it. It now stays in the table, and maps each link to the lowest cookie
at which it was found, which makes the order of requests irrelevant. The history checker requires the protection for listings on one connection.

Logging the set, to keep the protection across a failover, would cost a commit per page. Not built.

## COPY

A copy is up to eight writes under one request slot, and a shard keeps only the last reply of a slot. A resend reads the source again. If the source
had grown, it would find the recorded reply of a shorter write and report bytes that were never written. The length is therefore logged first, and a
piece is written whole or not at all.

## Groups

Resolving by default whenever a client sends exactly 16 groups was rejected: a local account of the node with the same number would widen access.
While the name service is down, falling back to the client's groups would refuse wrongly, so calls get `NFS4ERR_DELAY`.
That broke exactly-once at first: after a failover the new node has no cached groups, and a client that gets `NFS4ERR_DELAY` for a resent mutation
sends it again under a new identity. Such a request now closes the connection instead.

## Uploads for WRITE and COPY: not built

A mount uploads chunks and commits many at once. `UNSTABLE` writes could do that at `COMMIT`, but the receipts would be in one node's memory, so
a read through another node would miss an answered write. `COPY` could use one commit, but a shard may refuse receipts with a recorded error, and the
plain writes that follow would need a second request slot. A compound has none left.

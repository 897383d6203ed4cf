# A killed NFS request applies when the network returns

**Found by** an independent tester (a model) of the NFS front end, find 3.

**Symptom.** A machine was cut off, and its `unlink` or `ftruncate` was killed. The request applied 10 s later, and destroyed a frame that another machine had synced meanwhile.

**Cause.** The request stayed in the client's TCP queue. Its [age](011-killed-nfs-unlink.md) counted only a pause of the lane, and the connection had not changed.

**Fix.** After a silence of a connection, the age of a destructive request counts from the start of that silence, or from the reply to its slot's previous request if that is later.
This lasts until the session has made a round trip, because other requests may have been queued before it. Renames are exempt, because Linux completes a killed one anyway.

| Option | Why not |
|---|---|
| TCP keepalive that closes the connection | Its unit is 1 s, so the bound would be several seconds. A proxy answers the probes. |
| Count only from the reply in the slot | Under concurrency, a rarely used slot would be refused on a busy connection. |

**Tests.** `NfsAbandonedRequest.DoesNotRunAfterANetworkOutage` fails without the fix. Two existing tests sent a destructive request directly after an idle time, and now send an empty compound first.

**Cost.** A removal or change of attributes after 450 ms of silence takes 100 ms more, unless a lookup precedes it. A signal handler without `SA_RESTART` that runs in that time fails the call with `EINTR`.

**Remains.** Linux reuses the slot of a killed call without its reply. If the server answers that call before it reads the killed removal behind it, it takes the two for a round trip.
A first version of the test showed this, and it has [its own fix](nfs-second-killed-call.md). The first request of a connection has no bound either.

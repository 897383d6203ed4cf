# A killed NFS `unlink` removed a later frame

**Found by** the independent test of suspected bugs, find 3. A node that returned from a partition or a pause ran the REMOVE of a killed job after its rerun had synced the frame.

**Cause.** The client abandons a request without notice, and only the next request of the same slot at the same shard superseded it.

**Fix.** REMOVE, RENAME, SETATTR, DEALLOCATE and the changes of extended attributes are logged at the home shard before they are sent. A fence records NFS4ERR_DELAY as their reply, unless they have one.

- The first request on a connection starts a new epoch and waits for the fences of all logged mutations. A request that arrived in an earlier epoch is refused. No clock is involved.
- Nothing tells the server of a rerun on another machine or on the same connection, so those cases are only bounded. The home shard fences after 250 ms.
  A front end refuses a request that is 250 ms old, counted from the start of a pause of its lane. Both times double with each repetition.
- A request waits for the destructive requests of its lane above its `sa_highest_slotid`.

A deadline in wall time was rejected, because a wrong clock would stop all removals.

**Tests.** `NfsAbandonedRequest`: the four tests of late requests failed without the fix. The script passes: 0 of 128 frames.

**Cost.** One more commit before each of these requests, and a read afterwards. One commit per new connection, which also waits for the shards of the pending mutations.
A refused request waits 100 ms in Linux. For `nconnect`, see `bugs/nfs/nconnect-delays-unlink.md`.

**Remains.** The window of about 0.8 s, plus any election of the home shard. Linux keeps resending a killed `rename` or `open` by itself (`nfs_async_rename`, `nfs4_run_open_task`), which no server can tell from a waiting caller.

A kill changes only the client's slot (fs/nfs/nfs4proc.c:854-860) and sends nothing, so a server receives the same bytes from a killed and from a waiting caller. Timers can shorten that window, but nothing closes it.
**NFS-Ganesha 4.3** with Linux 6.1 was paused while `unlink` was killed, and removed the file after it resumed.

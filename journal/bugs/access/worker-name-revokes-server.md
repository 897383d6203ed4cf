# Revoking a worker's name revoked a server

**Found by** an independent tester (a model).

**Symptom.** `revoke-credentials --name node-1`, meant for a render worker with that host name, succeeded and revoked server 1 for ever. After `node-2`, a cluster of three had no leader.

**Cause.** The servers' certificates have the names `node-ID`, in the name space of the clients, and nothing said or checked that.

**Fix.** `issue-credentials` refuses those names, also for nodes that do not exist yet. `revoke-credentials --name` refuses one without `--force`, unless its node is removed, or `issued-names` shows that only the server has it.
The first version refused every such name. That broke the intended revocation of a server, which `revoked_node_receives_file_data.py` uses.

**Rejected.** A revocation per role changes the map's format. A check in the controller cannot tell the mistake from the intended revocation of a stolen server, which must stay possible.

**Test.** `CredentialsTest.NameOfAServerIsNotIssuedOrRevokedByMistake`.

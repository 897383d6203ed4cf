# Nodes sent new file data to a revoked node

**Found by** the independent test of access control, find 11.

**Symptom.** A file that was written 30 s after the revocation was on that node's disk.

**Cause.** Only incoming connections were checked.

**Fix.** A node closes its outgoing connections to a revoked peer, and checks each new one before it sends a frame. `status` names the revocation.

**Tests.** `ExportChangeTest.RevokedNodeGetsNoFileData` and `StatusNamesARevokedNode` failed before the fix. `RevokedNodeTest` covers the TLS handshake.

**Clients** accepted that node as a server. They now fetch the revocations from a node with a confirmed map after mounting and about once a minute, and check servers in the same way.
`ClientRevocationTest.ClientsSendNothingToARevokedNode` counted 186 frames without the check.

**Remains.** Until its next fetch, a client accepts the node (`KnownIssueFirstRequestOfAClientRefusesARevokedNode`). A client that only ever asks an impostor with the revoked key learns nothing, and older mounts never ask. Clients can read the revoked names.
A new client has only the authority's certificate, and the revoked key gives the same handshake as before, so no check of that connection can refuse it. Replacing the authority does.

**Later: before the first session.** A client fetched the revocations beside its first session, so a revoked node could receive that session's requests. `discover_nodes` now awaits them, for one more round trip per mount.
A revoked node cannot answer, because it cannot confirm its map. `ClientRefusesARevokedNodeBeforeItsFirstSession` failed without the fix. Only the requests for the node list, the features and the revocations can still reach that node.
Asking two nodes was rejected: an impostor also supplies the node list, and a second handshake per client would double the load of a storm of mounts.

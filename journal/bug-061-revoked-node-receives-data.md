# Nodes sent new file data to a revoked node

**Found by** the independent test of access control, find 11.

**Symptom.** A file that was written 30 s after the revocation was on that node's disk.

**Cause.** Only incoming connections were checked.

**Fix.** A node closes its outgoing connections to a revoked peer, and checks each new one before it sends a frame. `status` names the revocation.

**Tests.** `ExportChangeTest.RevokedNodeGetsNoFileData` and `StatusNamesARevokedNode` failed before the fix. `RevokedNodeTest` covers the TLS handshake.

**Remains.** Clients do not know the revocations, and can still send their requests to that node (`KnownIssueClientRefusesARevokedNode`).

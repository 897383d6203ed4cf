# Connections to floating addresses were ignored on an IPv6 socket

**Found by** the second independent test of clients, as a lead from reading. It was not reproduced on a cluster.

**Cause.** With `nfs_address = "[::]:2049"`, IPv4 connections have mapped addresses. Those were not parsed, so the connections were neither reported for tickle ACKs nor closed.

**Fix.** The parser accepts them. **Test.** `Ipv4EndpointTest.ConnectionsOfBothSocketFamiliesAreParsed` failed without the fix.

# `::/0` admitted every IPv4 client

**Found by** the independent test of access control, as a lead from reading.

**Cause.** IPv4 networks are stored in their IPv4-mapped form, which short IPv6 prefixes contain.

**Fix.** No IPv6 network contains an IPv4 address. An export for both needs `0.0.0.0/0` too.

**Test.** `ExportView.Ipv6NetworkAdmitsNoIpv4Peer` fails without the condition.

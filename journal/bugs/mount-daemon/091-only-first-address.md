# Only the first address of a host name was tried

**Found by** the independent test of studio workflows, find 9.

**Symptom.** After the nodes' names gained an AAAA record, mounts failed with "Connection refused".

**Cause.** The lookup ignored `ai_next`.

**Fix.** `connect_to_any_address` starts the next address when one fails or is silent for 100 ms, and keeps the first that completes the handshake.

**Test.** `HostNameTest.EveryAddressIsTried` failed before the fix. The case `ipv6` of the report's script passes.

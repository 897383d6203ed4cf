# A client could keep a dead connection for 96 s

**Found by** the independent test of the core, by reading. No expiry was seen on real processes.

**Cause.** Late answers raise a client's silence timeout to 8 s, a channel doubles it twice, and a connection was replaced after three timeouts. After a long partition TCP
retransmits only about once a minute, so a client with one address could lose its session although it was cut off for less than 60 s.

**Fix.** One timeout of 16 s or more also replaces the connection, which then lasts at most 48 s.

**Test.** `EndpointTest.SilentConnectionIsReplacedWithinASessionsExpiryTimeout` measured up to 96 s without the fix.

**Cost.** The clients of a node that is silent for 16 s or more reconnect sooner.

# A blocked NFS lock waited 30 s

**Found by** the independent test of NFS, finds 15 and 19.

**Cause.** A node used only its own back channels, and the second range of an owner replaced the waiter for the first.

**Fix.** The home shard records the node of the back channel, to which other nodes forward a notification. The key of a waiter includes the range and the type.

**Tests.** `NfsCallback.NotificationReachesTheBackChannelOnAnotherNode` and `WaitForAnotherRangeKeepsTheFirstNotification` failed without the fix.

# Three appended fields broke the rolling upgrade

**Found by** an independent reviewer, a model, who read the changes before the release.

**Symptom.** Release f4194b65 refuses a structure with more fields than it knows, and three new fields were sent at feature version 4.

| Field | Commit | What an old node could not decode |
|---|---|---|
| `Heartbeat::send_time`, `echoed_time` | 8de4e3cb | Every Raft batch with a heartbeat of an upgraded node |
| `HolderReport::partial_reachability`, `is_fallback` | 622c4803 | A neighbor's report, once one client had missed three pings |
| `RelayRequest::needs_new_connection` | d7b30900 | The second reachability probe, whose error counted as success |

**Cause.** The changes assumed that a decoder ignores unknown fields. Simulated upgrades cannot show the mistake, because all their nodes have the new decoder.

**Fix.** The fields keep their defaults below feature version 5, so the codec omits them. Until then, timeouts do not adapt to congestion, the loss of only some clients moves no address, and probes use only open connections.

**Tests.** `PeerTableTest.HeartbeatHasTheEncodingOfVersion4UntilTimesMayBeSent`, `AddressManagerTest.ReportHasTheEncodingOfVersion4BelowFeatureVersion5`, `UnreachableNodeDetectorTest.RequestsNoNewConnectionBelowFeatureVersion5`.

**On real processes.** One of three idle f4194b65 nodes was upgraded, in one run per build. After 25 s it led 0 shards without the heartbeat's gate, and its 8 with it. `scripts/check-upgrade` with three nodes passes with and without that gate, so it does not detect this mistake.

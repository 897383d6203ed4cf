# An older release on an empty data directory joins an upgraded cluster

- **Found by:** the independent test of the operator's tools. An added node of 0.3.0 led two new shards at feature version 3, and aborted after 1 s. No data was lost.
- **Cause:** only the manifest's version was checked, and not that of the map that a node without a manifest fetches.
- **Fix:** `check_membership` refuses a newer feature version, so the node exits before it stores the map.
- **Test:** `CheckMembershipTest.RefusesNewerFeatureVersion`.
- **Remaining:** this protects only the next upgrade. The released program lacks the check, and `make test` has no old executable with which to show that.
- **Second fix:** the upgraded nodes [refuse its connections](../../design/supported-upgrades.md).

The same test found that the runbook's replacement at the same address cannot finish without a spare node. The runbook now names the alternative.

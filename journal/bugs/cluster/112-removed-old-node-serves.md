# A removed node of 0.2.0 stayed a gateway

- **Found by:** the independent test of the operator's tools, find 6.
- **Symptom:** its clients got `EIO` for encoded files.
- **Cause:** the feature version rose although the removed node still ran. A node that returned later never exited.
- **Fix:** the version waits for removed nodes that answer. A removed node that reports with an outdated release is revoked, so it reaches no shard and its clients move on.
- **Test:** `RemovedOldNodeTest`, whose two cases failed before the fix.
- **Cost and limits:** such an upgrade ends two minutes later. A returning node can serve for the second or two until its revocation, and does not exit by itself.

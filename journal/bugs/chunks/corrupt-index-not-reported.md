# `status` blamed a data disk for a corrupt index

- **Found by:** the third independent test of the operator's tools.
- **Symptom:** an intact data disk was "catching up" for ever.
- **Cause:** only failed writes of the index marked the data directory as failing.
- **Fix:** reads that find corruption do so too.
- **Test:** `DataDiskTest.CorruptIndexIsReportedAsAFailingDataDirectory` failed without the fix. The report's script passes.

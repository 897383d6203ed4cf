# The status page and `status` misled during an outage

- **Found by:** the independent test of the status page, finds 1 to 5.
- **Symptom:** the page showed "unknown", `status` asked for more nodes than were needed, the capacity grew, and uploads were plotted as updates.
- **Cause:** each path component cost a timeout; the text assumed reboots; the capacity assumed fewer copies; the page lacked operation names.
- **Fix:** paths use the cache after one second. The text names both node counts, and groups without a spare copy. The capacity is unknown while fewer nodes of a larger cluster answer than there are copies.
  The page knows the missing operations, and the server accepts `HEAD` and `LOCALHOST`.
- **Test:** `StatusTest.ActivityIsPromptDuringAnOutage` and `OutageStatusTest`, which failed before the fix, and two new lines of `MonitoringTest`. The plot's classes have no test.
- **Second fix:** a file system that all nodes share is divided by at least the number of copies. The headline turns to `degraded` with the first activity report that lacks a node. JSON keeps invalid UTF-8 distinct.
  `CapacityTest.FailureOfANodeOnASharedFileSystemAddsNoCapacity` and `ReportNamesTest` failed before. The headline's new line in `MonitoringTest` was not run without the fix.

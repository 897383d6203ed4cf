# A loss mark outlasts the rewrite of every lost byte

**Found by** an independent tester (a model). **Still open.**

**Symptom.** A writer lost two ranges of 100 bytes, and repeated both without a truncation. Every `rename` over a frame still gave `EIO`.

**Cause.** A row has one range, which also covers the gap.

**Not attempted.** Several ranges change the row, the request and the supervisor's table, and any limit of their number leaves the same case. The error destroys nothing.

**Test.** `LossMarkTest.KnownIssueMarkEndsWhenItsSeparateWritesAreRepeated` is an expected failure.

The same tester showed that Python's `shutil.move` copies a marked file after the refused rename. [Pipelines](../../../docs/pipelines.md) advises against it. Refusing to open the file would also stop its salvage.

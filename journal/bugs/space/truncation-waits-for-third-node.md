# Truncated space did not return with one of three nodes down

**Found by** the independent test of f4194b65 (`storage/truncation_waits_for_node.py`): 200 MiB of segments for 19 MiB of files after 150 s.

**Cause.** A rewrite needed all members of a group, and with as many nodes as copies every group has the absent one.

**Fix.** Without a complete group, copies may be rewritten as copies if at least as many are stored as are readable of each source chunk. A majority alone was not chosen: with
`--replicas 5` it would turn four readable copies into three, and beside a full disk three into two. Stripes still need every member.

**Cost.** The absent node's old copy does not count any more, so the data has two copies until that node returns and repairs, like all data that is written meanwhile.

**Tests.** `BackgroundEncoderTest.TruncatedPartsOfCopiesAreFreedWhileOneOfThreeNodesIsDown`, and `RewriteWaitsForAFullNodeThatHasAReadableCopy` for the limit. The script passes.

# A hung first lane blocks the removals of its node's other lanes (open)

**Found by** an independent tester (a model), who stopped the thread `lane-0` of one of five nodes with `ptrace`. The build 59b84637 has it too.

**Symptom.** 3 to 11 of 48 callers waited in `unlink` for over 38 s.

**Cause**, by reading. A removal needs the node's lease of the cluster map, which only the first lane renews. The other lanes keep their leaderships. No fix was attempted.

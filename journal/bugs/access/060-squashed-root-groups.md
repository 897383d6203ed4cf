# A squashed root got the resolved groups of root

**Found by** the independent test of suspected bugs, find 15.

**Cause.** The groups were resolved before root was squashed. **Fix.** An export that squashes root uses the groups of user 65534.

**Test.** `NfsExport.SquashedRootDoesNotGetTheResolvedGroupsOfRoot` failed without the fix. The script passes.

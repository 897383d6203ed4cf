# One broken link stopped the rebuild of dead nodes

- **Found by:** the independent test of repairs, find 5.
- **Symptom:** the rebuild stopped after a third of the groups.
- **Cause:** chunk calls were not relayed, a handover waited for every member of its group, and a copied handover still counted toward the limit on moves.
- **Fix:** comparisons, repair reads, handovers and the controller's checks use `PeerPath`, which relays while the direct channel fails. Only the successor must be complete, and the limit counts the bytes that remain.
- **Test:** `HandoverTest.DeadNodeIsRebuiltAcrossBrokenLinks`, which failed before the fix.
- **Cost and limits:** a call to a silent node first tries one relay. Clients' chunk reads and writes are not relayed; they use the other members.

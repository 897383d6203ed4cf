# Three remedies that did not apply

- **Found by:** the independent retest of storage, which saw each once and has no scripts for them.
- **Symptoms:**
  - After `--accept-data-loss` the runbook says to delete the files that `fsck` reports, but `fsck` printed inode numbers without paths.
  - During an upgrade from 0.3.0, `status` advised `--accept-data-loss`, which failed as a request with a newer format.
  - With seven machines in one rack, two new racks of one machine, and stripes that only a snapshot held, `status` stayed degraded and advised waiting.
- **Still open:** none was reproduced, traced or fixed.

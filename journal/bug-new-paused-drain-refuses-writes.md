# A paused drain leaves little space for writes

- **Found by:** the independent retest of storage, find 3.
- **Symptom:** in a cluster that was 55% full, a `disk drain` that could not fit was accepted. Writes soon got `ENOSPC`, and `status` never advised `disk resume`.
- **Cause:** the drain fills its destinations up to the margin of 10% and pauses, while the draining disk takes no new data.
- **Change:** `status` explains this for each drain, and names `disk resume` or `node resume`.
- **Test:** `DataDiskTest.StatusNamesTheCommandThatCancelsADrain`, which failed before the change.
- **Still open:** this is advice, not a fix. The drain is still accepted, the pause alone does not degrade `status`, and `ENOSPC` follows until the operator acts.
  A refusal was not attempted: the reported usage includes other programs' files and shares of common file systems, so a simple comparison would refuse drains that fit.

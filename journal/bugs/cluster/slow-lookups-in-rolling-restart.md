# Lookups took 24 s during a rolling restart (not traced)

- **Found by:** `scripts/check-promises` with `drain_node`, `restart_each_node`, `fill_one_disk` and `add_node` at bc4610e, on a machine with a load average of 25 to 95.
- **Symptom:** during `restart_each_node`, lookups on one mount took up to 24 s, which is below the check's limit. The run's only violation was [a bug of the recorder](../tests/recorder-follows-appends.md).
- **Cause:** unknown. Nothing shows whether the machine's load or the failover caused the delay, so there is no test.
- **Repeat:** the same faults passed at a35c2d8 with the recorder's fix, in 235,875 calls. A pass does not exclude such a delay.

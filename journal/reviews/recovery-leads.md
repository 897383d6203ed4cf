# Two suspected bugs of `recover` that led to no change

Both were examined only by reading.

**`ForceRecoveryRequest` has no nonce,** so a late copy could recover a shard again. The command sends it once, and exits after a failure. Its sockets are reset
when they close, so the kernel retransmits nothing after a partition. A node that was paused discards the input of a closed administrative connection. A replica that has a leader refuses the request.
What remains is a survivor that is paused after it has read the request, or that is paused and also misses the reset. It then recovers a shard after the command has failed.
A lost reply has the same effect, and a nonce would still be valid in both cases. The manual therefore says that a failed command may have taken effect.

**`operations/planner.cpp` does not call `check_recovery_fence`.** The fence keeps the holder of a discarded lock from changing the locked file. The planner changes only entries, link counts and
the attributes of directories; content, sizes and locks go through `evaluate_once`. A lock fences only its own file, and shards that were not recovered accept the same renames until they learn of the expiry.
A resent request whose record was discarded runs again, but its effects on that shard were discarded in the same entry. Effects on other shards are the half-applied changes that `fsck --repair` corrects.

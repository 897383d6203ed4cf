# Mounts stayed on a node that lacked half of its CPU time (open)

**Found by** an independent tester (a model), in one run with 48 servers and 9,504 mounts.

**Symptom.** A node lost 3.8 of its 8 cores to its host, and was demoted only after 409 s. Its mounts, 2% of all, had 55% of the latest 1% of the publishes.
Behind nodes that lost 2 cores or more, a removal took 158 ms on average instead of 88.

**Cause** (by reading). A mount leaves its node only at a failure or a demotion. A demotion needs lags of 100 ms that add up to four times those of the peers, which a steady shortage does not reach.
The controller's list of slow nodes moves only leaderships, and was full.

**Not fixed.** That list could be announced to the mounts, and a slower node could replace its best entry. Neither was built, because moving hundreds of mounts needs a run at this size.

**Test.** None: it shows only in timings.

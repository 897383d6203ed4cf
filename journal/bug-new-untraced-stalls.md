# A lock call took 15 s, and calls stalled for 11 s (open)

- **Found by:** seeds 7300446 and 395 of the simulation, in builds that were not kept. A seed replays only with its binary, and both pass at bc4610e.
- **Cause:** unknown, so there is no test. A [summary of a full cluster](bug-new-no-capacity-in-unequal-racks.md) also lasted 15 s, but nothing shows that either seed had one.

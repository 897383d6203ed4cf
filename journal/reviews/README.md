# Reviews

Independent checks, outside suites, and leads from reading.

- [Review of the code that the simulation does not run](design-review.md)
- [The structure of `src/metadata`](metadata-structure.md)
- [Guesses in the mount, and the leads of four reports](mount-name-leads.md)
- [pynfs, Connectathon and fsx](nfs-conformance.md)
- [Outside test suites](outside-suites.md)
- [Planted bugs](planted-bugs.md)
- [The promise check on real processes](promise-check.md)
- [Two suspected bugs of `recover` that led to no change](recovery-leads.md)
- [Leads in storage](storage-leads.md)
- [Three remedies that did not apply](storage-remedies-seen-once.md)

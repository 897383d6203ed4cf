# Journal

The record of every decision: the problem, each option with its numbers, what failed, and the wrong guesses. An entry describes its own time,
and uses that time's names and paths. A *proof* is now a capability.

| Directory | Content |
|---|---|
| [design](design/README.md) | Why each mechanism is as it is |
| [performance](performance/README.md) | Profiles, rooflines and measurements |
| [reviews](reviews/README.md) | Independent checks and outside suites |
| [bugs](bugs/README.md) | Causes and fixes, by area |

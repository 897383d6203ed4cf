# A test in the Linux guest times out without any output

In two of four full runs of the tests, one guest test each reached its limit of 300 s and had printed nothing, not even the first line of its program:
`MappedStoreRevertsNoConcurrentChange` and `DiskThatAnotherProgramFillsCausesNoError`. The guest's own timeout was also 300 s, so the test ended the runner before it printed the kernel's log.

**The cause is not known.** QEMU's emulation of several CPUs has had races that hang a boot, but about 290 boots at a load average of 40 to 150 all succeeded.

The runner now gives up after 290 s, so a hang shows the kernel's log. If the command has not started after 100 s, it prints that log and boots once more. A command that has started is never repeated.

# An open FIFO lost its rights when it left the export

**Found by** an independent tester (a model) of [the attribute check](attributes-outside-export.md). `fchmod`, `fchown` and `futimens` gave `ESTALE`.

**Cause.** The kernel opens a special file without a request, so the mount had no token for it.

**Fix.** The getattr of that open's permission check obtains a token without rights, which a gateway now issues for any file in the export. The mount sends it only for those three calls, which Linux refuses for an `O_PATH` descriptor.
The kernel reports no close. So an open that gets no token discards the earlier one, and a FIFO that is reopened through `/proc` outside the export has no rights.

**Rejected.** Exempting special files in the gateway, or sending the token with every call, would allow `chmod` through an `O_PATH` descriptor again.

**Tests.** `OpenFifoKeepsItsRightsOutsideTheExport` failed without the fix. `ClosedFifoHasNoRightsOutsideTheExport` shows that no access has returned.

**Cost** (counted). One more request for each open of a special file below an export, and for each `stat` of one by a caller that the daemon cannot inspect.

**Remains.** Such a caller still gets `ESTALE`, as does the holder of a FIFO that another process has reopened outside the export.

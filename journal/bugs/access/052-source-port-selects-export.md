# An unprivileged port selected a wider export

**Found by** the independent test of NFS, find 9.

**Symptom.** A host with a read-only export got the rights of its subnet by mounting with `noresvport`.

**Cause.** The port filtered the exports before the most specific one was selected.

**Fix.** The port is checked afterwards. An outer export does not replace an inner one that refuses the port.

**Tests.** `ExportView.UnprivilegedPortDoesNotSelectALessSpecificExport` fails when the filter is put first again.

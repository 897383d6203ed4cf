# NFS clients kept their access rights after a change of the export

**Found by** the independent test of access control, find 9.

**Symptom.** After 75 s, a newly squashed root still listed a private directory, and `access` denied a writable export.

**Cause.** Linux keeps the result of ACCESS until the change attribute rises.

**Fix.** From feature version 3, that attribute includes a count of the changes of the exports.

**Test.** `NfsExportChange.ChangeAttributeRisesWithAChangeOfTheExports` failed before the fix.

**Cost.** Any change of any export empties the caches of all NFS clients, including file data.

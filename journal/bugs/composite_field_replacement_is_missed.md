# A replaced field of a composite type kept its old values

**Found by:** reading the code, and then reproduced in a test.

**Symptom:** A store dropped a field of a composite type and added another of the same type. The site kept the old values.

**Cause:** The column's fingerprint had only the types of its fields.

**Fix:** It also has the highest field number of each composite type.

**What failed on the way:** Nothing.

**Cost:** A table with such a column is repaired once at the upgrade.

**Test:** `SourceMaintenanceTest.readsACompositeValueAgainAfterAFieldIsReplaced` fails without the fix.

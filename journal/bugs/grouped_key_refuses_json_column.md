# A json column that a grouped key determines was refused

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `SELECT id, payment FROM receipts GROUP BY id` failed with 42883 if `payment` was `json`.

**Cause:** The binder adds such a column as a further grouping key, and `json` has no equality.

**Fix:** It groups by the column's text.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `EdgeValuesTest.groupedKeyDeterminesAJsonColumn` fails without the fix.

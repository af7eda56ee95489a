# A table or column under another name counted as absent

**Found by:** a review of the wrong results that the README omitted.

**Symptom:** A store's `sales` was in another schema, and fresh answers lacked its rows. A store with `discount_amount` instead of `discount` contributed the default.

**Cause:** The site took whatever it did not find for intentionally absent.

**Fix:** Such queries fail with 42703 until `absent_tables.<site_id>` has the name.

**What failed on the way:** See [the design](../absent-tables.md).

**Cost:** An upgraded cluster with intended absences needs `cluster declare-absent --confirm` once.

**Test:** `AbsencesTest`, without its calls of the new methods, fails on the earlier code. `PostgresSourceIT` covers the command.

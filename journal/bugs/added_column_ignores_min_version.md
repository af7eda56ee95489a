# A transaction with only DDL lost its carpool.min_version

**Found by:** testing of the PostgreSQL source.

**Symptom:** The values of `ADD COLUMN ... DEFAULT` were readable below the version that their transaction named.

**Cause:** A transaction without row changes got no version.

**Fix:** One with a `carpool.min_version` gets a version, from which the column is readable.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourceValuesTest.ordersAnAddedColumnAfterTheMinVersionOfItsTransaction`, which fails without the fix.

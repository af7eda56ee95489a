# The retry of a transaction from before the upgrade got 400

**Found by:** testing of operations.

**Symptom:** Commit 9749675 stored `10:00:00.6` in a `timestamp(0)` column. Once the precision took effect, its retry was refused as if nothing had applied.

**Cause:** An old key has no digest of its request, so the retry was first parsed under the new schema.

**Fix:** If the schema refuses a transaction with such a key, the site compares it without the precisions. If it still cannot be parsed, the reply is 409 with the key's version.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SiteNodeTest.namesTheVersionOfAnOldKeyWhoseChangesTheSchemaRefuses`, which fails without the fix.

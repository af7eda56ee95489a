# A key from before the upgrade returned another query's rows

**Found by:** the records tester.

**Symptom:** `SELECT 222` got the id of `SELECT 111`.

**Cause:** A finished query of an old snapshot has no digest, which counted as a match.

**Fix:** Such a key gets 409, which names the query, so that a real retry can read it.

**What failed on the way:** nothing.

**Cost:** For `query.retention_ms` after an upgrade from 0ee5987, a retry of such a key gets 409.

**Test:** `QueryTableTest.keyWithoutADigestIsNeverTakenForARetry`.

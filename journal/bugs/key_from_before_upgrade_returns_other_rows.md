# A key from before the upgrade returned another query's rows

**Found by:** testing of the documented claims.

**Symptom:** `SELECT 222` got the id of `SELECT 111`.

**Cause:** A finished query of an old snapshot has no digest, which counted as a match.

**Fix:** A starting coordinator recovers the digest from the submission in its log segments. If that has been purged, the key gets 409, which names the query, so that a real retry can read it.

**What failed on the way:** The first fix gave 409 for every such key, also to a real retry.

**Cost:** For `query.retention_ms` after an upgrade from 0ee5987, a retry whose submission has been purged gets 409.

**Test:** `UpgradeIT` and `QueryTableTest.keyWithoutADigestIsNeverTakenForARetry`.

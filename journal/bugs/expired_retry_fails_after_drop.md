# The late retry of a committed transaction was refused after a column's drop

**Found by:** a try of the fix of [late_retry_applies_again](late_retry_applies_again.md).

**Symptom:** The retry named a dropped column, and its key had expired. It got 400, so the writer removed that field, and the transaction applied a second time.

**Cause:** The expired keys were searched only after the request had been parsed.

**Fix:** A request that the schema refuses is also looked up among them, by its text.

**What failed on the way:** Nothing. Searching before the parser would have cost every commit a second query.

**Cost:** One query for each refused request.

**Test:** `IdempotencyKeysTest.appliesNoRetryOfAnExpiredKeyButAcceptsItsReuse` covers the store. In the reproduction script the retry now gets its first version. The script still fails, since it then sends other changes under the expired key, which may reuse it.

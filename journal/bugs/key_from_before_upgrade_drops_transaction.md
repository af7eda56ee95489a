# A transaction under a key from before the upgrade is dropped

**Found by:** testing of the documented claims

**Symptom:** Other changes under such a key got 200, and were not applied.

**Cause:** A key without a digest matched any changes.

**Fix:** The site compares the transaction with the rows that the key's version added and removed. If they do not show
it to be a retry, it gets 409 with that version.

**What failed on the way:** Nothing.

**Cost:** A true retry also gets 409 once its rows have left the history.

**Test:** `IdempotencyKeysTest.comparesAKeyWithoutADigestByItsRows`.

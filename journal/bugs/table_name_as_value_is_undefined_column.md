# A table's name as a value was reported as an undefined column

**Found by:** testing of clients.

**Symptom:** `SELECT s IS NULL FROM sales s` failed with 42703 instead of 0A000.

**Cause:** Only `count` and the JSON functions recognized a whole row without `.*`.

**Fix:** Such a name is bound as `s.*`.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `BoundaryAgreementTest.refusesATableNameAsAValue`.

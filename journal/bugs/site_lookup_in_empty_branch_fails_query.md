# A self-join on the key failed with 55000

**Found by:** testing of clients.

**Symptom:** A self-join on the primary key, grouped by an expression that can fail and with `count(DISTINCT ...) FILTER
(WHERE false)`, failed with "The schema of reference table sales has changed".

**Cause:** The join becomes a lookup that only a site can evaluate. One branch of the aggregate had an empty input, so
its keys, with that lookup, went into the residual.

**Fix:** The keys and measures of an empty input are NULL.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `DecompositionTest.appliesEachRule`, with `empty-inputs.sql`.

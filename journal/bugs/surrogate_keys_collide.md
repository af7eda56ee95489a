# Keys with unpaired surrogates collide

**Found by:** testing of the core, by reading

**Symptom:** Two idempotency keys that differ only in an unpaired surrogate would have counted as one.

**Cause:** The key is digested as UTF-8, where each becomes `?`.

**Fix:** Such a key gets 400.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SiteNodeTest.refusesAMalformedBody`.

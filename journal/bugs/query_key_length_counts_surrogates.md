# A query's key of 200 emoji was refused

**Found by:** testing of clients.

**Symptom:** It got 400, although the limit is 256 characters.

**Cause:** The check counted UTF-16 units.

**Fix:** It counts code points.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `HttpApiTest.keyLengthCountsCodePoints`.

# A retry is refused after a schema change

**Found by:** testing of operations

**Symptom:** An identical retry got 409 after a column was widened, and 400 after one was dropped.

**Cause:** The digest covered values in the form of their current types, and the rows were parsed before the key was
looked up.

**Fix:** A second digest covers the request's text, and is compared before the schema is consulted. Keys that lack it
are compared with their stored rows.

**What failed on the way:** Nothing.

**Cost:** 16 more bytes for each key.

**Test:** `SiteNodeTest.recognizesARetryAfterItsColumnIsWidenedOrDropped`.

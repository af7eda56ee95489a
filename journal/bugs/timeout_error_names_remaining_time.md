# A timeout's error names another `timeout_ms` than the request

**Found by:** testing of the core.

**Symptom:** The message had a smaller `timeout_ms` than the request.

**Cause:** The scheduler knew only the time that remained when it received the query.

**Fix:** It also gets the requested timeout.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `QueryTimeoutTest`.

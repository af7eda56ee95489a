# One lost connection delayed a copy, and `add-site` failed

**Found by:** testing of the last fixes.

**Symptom:** The connection dropped 40 s into a site's first copy. `add-site` failed after 30 s without progress.

**Cause:** The store wraps its loader's `SQLException`, so that error got the delay of a copy that failed at the site: five times its duration, up to 30 minutes. A schema change closes the copy's connection, and had the same effect.

**Fix:** A copy starts again at once after each of its first three lost connections. Later ones count as failures, so that a proxy which ends every long connection neither keeps the store scanning nor `add-site` waiting.

**What failed on the way:** Nothing.

**Cost:** Up to three more scans of the store before the first delay.

**Test:** `SourceStallTest.copyFailsOnlyAfterRepeatedConnectionLosses` and `schemaChangeDoesNotFailACopy` fail without the fix.

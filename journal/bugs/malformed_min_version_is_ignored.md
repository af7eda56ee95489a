# A malformed `carpool.min_version` lost its order

**Found by:** reading the documentation.

**Symptom:** A writer sent `None` or an empty text. The site logged that, and gave the transaction its commit time, so a snapshot could have it without the write that it was to follow.

**Cause:** The database has already committed, so the site could not refuse the transaction.

**Fix:** The site stalls until a `carpool.min_version_correction` message, and merges the transactions up to it above the corrected version. The correction is in the WAL, so it needs no stored state and survives a restart. It also replaces a version that is too far ahead, which needed a new copy before.

**What failed on the way:** Nothing. Ending the stall at the next valid `carpool.min_version` was rejected, since an unrelated writer would end it unnoticed.

**Cost:** One such message stalls its site until an operator acts.

**Test:** `SourceVersionsTest.invalidMinVersionStallsTheSiteUntilItIsCorrected`.

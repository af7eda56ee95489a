# One lost connection delays a copy, and `add-site` fails

**Found by:** the tester of the last fixes.

**Symptom:** The connection dropped 40 s into a site's first copy. `add-site` failed after 30 s without progress.

**Cause:** By the code, that error gets the delay of a copy that failed at the site: five times its duration, up to 30 minutes.

**Fix:** None; it stays open.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** None.

# One slow clock failed every query over all sites

**Found by:** testing of earlier fixes.

**Symptom:** With one site's clock two hours behind, every query that read it failed at once with 22023, and nothing
named the site.

**Cause:** The site refused to close the version with an error that the leader treats as the query's own.

**Fix:** The site reports the refusal as unavailability, so queries read it at an older version as if it were offline.
It reports its clock as the cause of a stall, which the status and timeouts show.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SiteClockTest.siteFarBehindAVersionIsUnavailableAndStalled`.

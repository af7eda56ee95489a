# Coordinators and hubs that are set up again omit an added site

**Found by:** testing of restores.

**Symptom:** All coordinators and hubs started again from the directories that `cluster configure` had written. Fresh answers lacked a running site that had been added since.

**Cause:** The first membership took its version from the clock. That outranked the sites' signed versions, so the site looked removed.

**Fix:** The first membership has version 1. A hub that has received no topology also waits for the first site's list of sites, for up to 4 s.

**What failed on the way:** Nothing.

**Cost:** A new cluster completes no query until a site has connected, or a hub has listened for 4 s.

**Test:** `SignedStateRestoreIT.siteReturnsToCoordinatorsAndHubsThatAreSetUpAgain`.

# A restore from two backups omits a running site

**Found by:** testing of the core, and a review of `MembershipService`.

**Symptom:** The restored hubs had a later membership than the restored or empty query log. Fresh answers lacked a running site that was added after both backups.

**Cause:** The leader adopted the hubs' topology under a version from the clock. That outranked the site's signed version, so the site looked removed.

**Fix:** The adopted version is that of the hubs plus 1.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SignedStateRestoreIT.siteReturnsAlthoughTheRestoredHubIsNewerThanTheCoordinator`.

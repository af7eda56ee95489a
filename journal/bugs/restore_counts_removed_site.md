# A restore counts a removed site that still runs

**Found by:** testing of the operator's tools.

**Symptom:** A site was added and removed again after the backup of coordinators and hubs, and kept running. After their restore, answers had its rows.

**Cause:** The site's own signed topology was newer than the restored log, which sufficed to add it.

**Fix:** A site's signed change can only suspend the cluster. It never changes the membership.

**What failed on the way:** Letting the newest signed list decide. The site still returned if it reported first.

**Cost:** See [the design](../restore-confirmation.md).

**Test:** `SignedStateRestoreIT.undeclaredImagesServeOnlyUntilAnInformedSiteConnects` checks that the reporting site is not added.

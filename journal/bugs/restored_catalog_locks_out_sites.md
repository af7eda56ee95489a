# Applying the current schema after a restore disconnected every site

**Found by:** the recovery tester.

**Symptom:** After coordinators and hubs were restored from before two schema changes, `set-schema` succeeded and the sites' `/health` became 503.

**Cause:** The change derived a catalog that was not among the sites' ancestors.

**Fix:** Hubs learn a connected site's newer catalog. A schema change takes that catalog over if it asks for the same tables, and is refused otherwise.

**What failed on the way:** nothing. A change that is made while every site is offline still diverges. To recover, restore the coordinators and hubs again, and apply the schema once the sites have connected. The sites' `/health` used to advise only an empty data directory, which discards their rows; it now names that recovery.

**Cost:** One more call for each connection of a site.

**Test:** `SignedStateRestoreIT.currentSchemaTakesOverTheSitesCatalogAfterARestore`. `CoordinatorRestoreTest.currentSchemaContinuesTheCatalogOfOfflineSites` is expected to fail.

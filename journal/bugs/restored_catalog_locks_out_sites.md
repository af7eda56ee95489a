# Applying the current schema after a restore disconnected every site

**Found by:** testing of recovery.

**Symptom:** After coordinators and hubs were restored from before two schema changes, `set-schema` succeeded and the sites' `/health` became 503.

**Cause:** The change derived a catalog that was not among the sites' ancestors.

**Fix:** After a confirmed restore, a new catalog is derived only once every site has reported that it has no later one. A schema with the tables of a site's later catalog takes that catalog over.

**What failed on the way:** Asking only the connected sites. A change made while every site was offline still diverged.

**Cost:** See [the design](../restore-confirmation.md).

**Test:** `SignedStateRestoreIT.schemaChangeWaitsForOfflineSitesAndContinuesTheirCatalog`.

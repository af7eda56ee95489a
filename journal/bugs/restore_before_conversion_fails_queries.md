# Queries failed after a restore from before a table's conversion

**Found by:** testing of faults.

**Symptom:** Coordinators and hubs were restored from before the leader had given a table its hidden date. After the confirmation, a query on that table failed, although no operator had changed the schema.

**Cause:** The sites had the converted catalog, and so counted as unreported. The leader converts only without unreported sites, so it never caught up.

**Fix:** It commits the conversion at once if a site's catalog descends from it.

**What failed on the way:** Nothing.

**Cost:** While a conversion is pending after a restore, each step of the membership thread asks the hubs for their sites' catalogs.

**Test:** `HiddenDateIT.restoreFromBeforeTheConversionNeedsNoSchemaChange`.

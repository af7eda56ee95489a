# set-schema makes a table of PostgreSQL sites an empty reference table

**Found by:** the upgrade check of [long_schema_names_are_not_truncated](long_schema_names_are_not_truncated.md).

**Symptom:** Only site 1 followed PostgreSQL, and every site table declared `site_id`. `cluster set-schema` added one of that store's tables that lacks `site_id`, and printed "as a reference table". Queries returned none of its rows. `cluster up` with the same file makes it a site table.

**Cause:** `LocalSpecBuilder.inferReferenceTables` infers no reference table if only sites other than 0 follow PostgreSQL. `changeSchema` lacks that condition.

**Fix:** None. The bug is open. Declaring the site column in the added table avoids it; the store need not have that column.

**What failed on the way:** Nothing was built. The rule is documented, so changing it would break a script that adds such a table and then writes its rows to site 0.

**Cost:** None.

**Test:** `ClusterConfigurationTest.addedTableIsASiteTableIfOnlyOtherSitesFollowPostgres` is expected to fail.

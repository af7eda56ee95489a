# set-schema makes a table of PostgreSQL sites an empty reference table

**Found by:** the upgrade check of [long_schema_names_are_not_truncated](long_schema_names_are_not_truncated.md).

**Symptom:** Only site 1 followed PostgreSQL, and every site table declared `site_id`. `cluster set-schema` added one of that store's tables that lacks `site_id`, and printed "as a reference table". Queries returned none of its rows. `cluster up` with the same file makes it a site table.

**Cause:** `LocalSpecBuilder.inferReferenceTables` infers no reference table if only sites other than 0 follow PostgreSQL. `changeSchema` lacked that condition.

**Fix:** `changeSchema` has the same condition, so the table becomes a site table. If site 0 follows PostgreSQL too, it refuses until `reference_tables` or `site_column.<table>` names the table.

**What failed on the way:** Refusing in both cases was ruled out, since `cluster up` accepts the same file.

**Cost:** A script that adds such a table for site 0 needs `--set reference_tables=`.

**Test:** `ClusterConfigurationTest.addedTableIsASiteTableIfOnlyOtherSitesFollowPostgres`, which was expected to fail, and `addedTableNeedsAnExplicitKindIfAllSitesFollowPostgres`.

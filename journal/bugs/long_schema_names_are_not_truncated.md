# A name of over 63 bytes in the schema file was not truncated

**Found by:** the clients and connectors tester.

**Symptom:** One DDL file created a store's tables and Carpool's schema. A query that named such a table got 42P01, and one that named such a column 42703. If the column had a constant default, `SELECT *` returned that default instead of the store's values.

**Cause:** PostgreSQL and the query parser truncate identifiers to 63 bytes, but the schema parser does not. A PostgreSQL site took the table or column for missing.

**Fix:** Partial. A new cluster and a schema change refuse such a name, and give its truncated form. A name that the catalog already has is still accepted, and the bug stays open for it. Writing the truncated name in the schema file repairs a PostgreSQL site; a renamed table counts as [an added one](added_table_ignores_postgres_sites.md).

**What failed on the way:** Nothing else was built. Truncating in the parser would turn an unchanged schema file into a drop and an addition, which deletes an embedded site's values. Refusing in the parser would block that cluster's `cluster apply`.

**Cost:** A schema file with such a name must be edited before it creates a cluster, even one with only embedded sites.

**Test:** `LocalClusterFilesTest.refusesANewNameOfOver63Bytes` fails without the fix, and `keepsAStoredNameOfOver63Bytes` covers the upgrade. `SourceTablesTest.readsAColumnWithAStoredNameOfOver63Bytes` is expected to fail, and `readsAColumnOnceTheSchemaHasItsTruncatedName` covers the repair.

# A name of over 63 bytes in the schema file was not truncated

**Found by:** testing of clients and connectors.

**Symptom:** One DDL file created a store's tables and Carpool's schema. A query that named such a table got 42P01, and one that named such a column 42703. If the column had a constant default, `SELECT *` returned that default instead of the store's values.

**Cause:** PostgreSQL and the query parser truncate identifiers to 63 bytes, but the schema parser does not. A PostgreSQL site took the table or column for missing.

**First attempt:** Partial. A new cluster and a schema change refuse such a name, and give its truncated form. A name that the catalog already has is still accepted, and the bug stays open for it. Writing the truncated name in the schema file repairs a PostgreSQL site; a renamed table counts as [an added one](added_table_ignores_postgres_sites.md).

**What failed on the way:** Nothing else was built. Truncating in the parser would turn an unchanged schema file into a drop and an addition, which deletes an embedded site's values. Refusing in the parser would block that cluster's `cluster apply`.

**Fix:** Every node truncates the declared names when it builds a catalog, and keeps the stored names. So no value moves, the catalog's id stays, and both spellings in a schema file mean the same column. Names that would collide stay as they are, since no PostgreSQL table can have both.

**Cost:** Writers, import files, settings and grants must use the truncated name.

**Test:** `SourceTablesTest.readsAColumnWithAStoredNameOfOver63Bytes` was expected to fail. `LongNamesTest` covers both spellings and collisions.

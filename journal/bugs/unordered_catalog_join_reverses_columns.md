# The ADBC driver listed a table's columns in reverse order

**Found by:** calling `adbc_get_table_schema`.

**Cause:** The driver joins `pg_attribute` without an `ORDER BY`, and relies on the order of PostgreSQL's index. DuckDB's hash join returns the rows of one key in reverse.

**Fix:** `AttributeOrder` sorts every unordered catalog join that has the rows of `pg_attribute` by `attrelid` and `attnum`.

**Options:** Disabling DuckDB's join reordering was not tried, since `pg_attribute` is the build side of the query as it is written.

**Cost:** One sort in such queries. An aggregate over the join keeps DuckDB's order.

**Test:** `CatalogDatabaseTest.joinListsAttributesInColumnOrder`.

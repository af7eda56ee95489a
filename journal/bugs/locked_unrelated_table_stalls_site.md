# An exclusive lock on one table stalled every table of a site

**Found by:** testing of clients.

**Symptom:** While a store's transaction had truncated one table, queries of its other tables failed with 08006. On
PostgreSQL 18 any published table caused that, and on 15 one with a generated column.

**Cause:** The catalog read before each closed version waited for the lock. `pg_publication_tables` opens each published
table on 18, `pg_get_expr` opens its table, and `pg_partition_tree` the partitions.

**Fix:** The query derives a table's publication from the catalog tables. After one lock timeout, a running stream keeps
the generation expressions that it already has. DDL that changes one also changes the column's catalog row.

**What failed on the way:** A new session has no expressions yet, so it [still waits](reconnecting_site_waits_for_table_lock.md) for a locked table with a declared
generated column. So does the stream if it must look up such a value.

**Cost:** While such a table is locked, closing a version takes 0.5 s longer.

**Test:** `SourceLocksTest` fails on both versions without the fix. It also compares 22 publications with `pg_publication_tables`.

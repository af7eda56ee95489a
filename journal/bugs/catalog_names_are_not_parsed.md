# `to_regclass` and its kin did not parse names

**Found by:** testing of clients.

**Symptom:** `to_regclass('SALES')`, `to_regclass('pg_temp.t')` and `to_regtype('int')` were NULL. `'t'::regclass` and `pg_table_is_visible` ignored a temporary table that hides a table, and a temporary table had no key or `NOT NULL` in the catalog.

**Cause:** The lookup only removed quotes and a schema prefix from the text.

**Fix:** `ObjectNames` parses the text as an identifier or a type name. A hidden relation is listed under its qualified name, and the session supplies the constraints of its tables.

**What failed on the way:** Nothing.

**Cost:** `'Sales'::regclass` no longer finds a table `"Sales"`, as in PostgreSQL.

**Test:** `SessionStateTest.catalogResolvesNamesAsQueriesDo`.

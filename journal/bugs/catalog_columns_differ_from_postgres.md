# The ADBC driver returned binary values as text

**Found by:** using polars and pandas with the ADBC driver 0.11.

**Symptom:** `SELECT 65` gave `'\x00\x00\x00A'`, without an error.

**Cause:** The driver chooses its decoders by `pg_type.typreceive`, which was `textrecv` for every scalar type. The catalog had been filled only where some client's test had needed a value.

**Fix:** The rows of the built-in types, and of the functions and operator classes that they name, are exported from PostgreSQL 15. A comparison of every column then found differences in 22 relations' rows and nine relations' columns. The worst:

- The constraint views of `information_schema` had quotes in a table name such as `All types`, so a client did not find its key. They also put temporary tables in `public`.
- No row of `pg_roles` had a view's `relowner`, so a join on the owner dropped every view.
- Enums had the length and storage of text. Collations, alignments and `character_octet_length` were missing.

**What failed on the way:** Filling `pg_attribute` from `pg_type` in SQL was not tried, since 320,000 view columns already come near the catalog's memory limit.

**Cost:** 160 more rows in each catalog database. A user who owns a view no longer shares that database with other users.

**Test:** `CatalogAgreementTest`, which also lists the columns that differ on purpose. The driver itself was run by hand on a cluster. Its `adbc_get_table_schema` had [another bug](unordered_catalog_join_reverses_columns.md).

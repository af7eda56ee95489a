# A Parquet value changed in a column of another type

**Found by:** testing of operations.

**Symptom:** The 32-bit float 123456792 became 123456790 in a `double precision` column. A `decimal(2,2)` of 0.50 became `.50` in a `text` column.

**Cause:** Both went through DuckDB's text: a float's shortest digits, and a decimal without its leading zero.

**Fix:** A float is cast to a double, as a widening and a PostgreSQL source do it. A decimal gets its leading zero.

**What failed on the way:** Nothing.

**Cost:** A 32-bit 0.1 is now 0.10000000149011612 in such a column, as in PostgreSQL. A site that imports that file again after a lost disk has other rows than before, and needs a recovery.

**Test:** `ExactImportTest.keepsTheValueOfAnotherType`, which fails on the earlier code. The reproduction script passes.

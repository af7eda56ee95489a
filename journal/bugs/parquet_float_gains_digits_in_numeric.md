# A Parquet float gained digits in a numeric column

**Found by:** testing of storage.

**Symptom:** 4.35 became 4.349999999999999488 in numeric(38,18).

**Cause:** DuckDB scales in floating point, and casting back to the float hid the error.

**Fix:** Such a column is read as text, which is the float's shortest decimal.

**What failed on the way:** nothing.

**Cost:** These files take the slower text path. That was not measured.

**Test:** `ExactImportTest.readsFloatAsItsShortestDecimal`, which fails on the earlier code. The reproduction script passes.

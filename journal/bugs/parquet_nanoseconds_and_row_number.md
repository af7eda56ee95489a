# A Parquet import dropped nanoseconds and rows

**Found by:** testing of storage.

**Symptom:** Zoned and INT96 timestamps lost their nanoseconds. A file with a column `file_row_number` lost rows.

**Cause:** DuckDB truncates both types while reading, and a column of that name hides its row numbers.

**Fix:** DuckDB reads a copy whose footer has nanoseconds without a zone, INT96 as bytes, and another name for that column. Nanoseconds other than zero are refused.

**What failed on the way:** nothing.

**Cost:** The copy takes the file's size in the data directory during the import.

**Test:** `ExactImportTest.refusesOnlyNanosecondsThatAreNotZero` and `ignoresColumnNamedLikeTheRowNumber`, which fails on the earlier code. The reproduction script passes.

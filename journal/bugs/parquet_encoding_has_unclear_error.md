# Parquet integers in BYTE_STREAM_SPLIT got an internal error

**Found by:** an earlier review.

**Symptom:** The import stopped with XX000 and DuckDB's message, which named neither the column nor a remedy. No value was misread.

**Cause:** DuckDB decodes that encoding only for `FLOAT` and `DOUBLE`.

**Fix:** The importer checks the encodings in the footer. It refuses such a column with 0A000 and its name, unless the table does not have it.

**What failed on the way:** Nothing.

**Cost:** None. The file still needs an export with another encoding.

**Test:** `ExactImportTest.refusesByteStreamSplitIntegersOnlyInAnImportedColumn`, which fails on the earlier code.

# Parquet decimals of over 38 digits were misread

**Found by:** testing of storage.

**Symptom:** 19.99 as DECIMAL(50,2) was imported as 335376547.84.

**Cause:** DuckDB reads such a column as a wrongly scaled double, and the import verified its cast against that double.

**Fix:** `ParquetFile` reads the footer. For such a file, DuckDB gets a copy whose footer declares plain bytes, and the importer decodes them.

**What failed on the way:** nothing.

**Cost:** The copy takes the file's size in the data directory during the import. Sites load the Parquet footer library.

**Test:** `ExactImportTest.readsDecimalsOfOver38Digits`, which fails on the earlier code. The reproduction script passes.

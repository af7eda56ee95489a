# A directory of Parquet parts had an unclear error

**Found by:** testing of operations, by reading.

**Symptom:** A directory `sales.parquet/`, as Spark writes it, stopped the import with an error that named no remedy.

**Cause:** It was opened as a file.

**Fix:** The error says that it is a directory, and to merge its parts.

**Cost:** None.

**Test:** `ExactImportTest.refusesDirectoryOfParquetParts`.

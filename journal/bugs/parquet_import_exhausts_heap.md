# A Parquet import of long values exhausted the heap

**Found by:** testing of storage.

**Symptom:** 20,000 JSON values of 16 kB ended a site with 256 MiB.

**Cause:** A batch of the text path had 20,000 rows of any size.

**Fix:** DuckDB first sums the rows' lengths, and a batch has about 16 MiB.

**What failed on the way:** nothing.

**Cost:** The text columns of that path are read twice.

**Test:** `ExactImportTest.splitsLongValuesIntoBatchesOfBoundedSize`, which uses a new method and so was not run on the earlier code. The reproduction script passes. It replaced the site's files together with its disk, which now fences the site, so its copy has the file from the start.

The reproduction deletes the data directory to import another file, which now fences the site. It passes in a copy that then requests a recovery with `import`, and counts the 20,000 rows.

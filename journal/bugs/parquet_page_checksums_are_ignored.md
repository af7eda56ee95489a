# A damaged Parquet file was imported with other values

**Found by:** testing of storage, by reading. Testing of operations reproduced it.

**Symptom:** One flipped bit in a file from parquet-java changed the sum of a column, without an error. That writer stores a checksum for each page by default.

**Cause:** DuckDB does not verify page checksums.

**Fix:** `ParquetChecksums` verifies them before the import, and names the column and the rows. Damage in a file without checksums still cannot be detected.

**What failed on the way:** Nothing. Intact files from parquet-java 1.16 import with both page formats, uncompressed and with Snappy or zstd.

**Cost:** One more sequential read of a file with checksums, and of the page headers of any other.

**Test:** `ExactImportTest.refusesPageThatDiffersFromItsChecksum`, which fails on the earlier code.

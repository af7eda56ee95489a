# A Parquet column of the logical type UNKNOWN lost its values or stopped the import

**Found by:** a comparison of the imports of 34 column types that parquet-java wrote in five encodings.

**Symptom:** Every interval that parquet-java had written was imported as NULL, without an error. A file of over 20,000 rows with an untyped column of NULLs could fail with "PlainSkip not implemented".

**Cause:** Parquet has no logical type for intervals, so parquet-java writes `UNKNOWN` beside the converted type `INTERVAL`. DuckDB prefers the logical type, and reads only NULLs. Its reader of that type also cannot skip plain pages, which each later batch of the text path needs.

**Fix:** The importer removes `UNKNOWN` in its copy of the footer, so DuckDB uses the converted or the physical type.

**What failed on the way:** Nothing.

**Cost:** Such a file is copied for the time of its import. Intervals that an earlier release imported stay NULL until the site [imports again](../../docs/sources.md#import-again).

**Test:** `ExactImportTest.readsIntervalWhoseLogicalTypeIsUnknown` and `readsUntypedNullColumnInSeveralBatches`, which fail on the earlier code.

# A publication's column list caused a copy at every write

**Found by:** testing of the PostgreSQL source.

**Symptom:** Four inserts caused four new copies.

**Cause:** A column's expected index in the stream counted unpublished columns.

**Fix:** It counts only published ones.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourceValuesTest.followsPublicationWithColumnList`, which fails on the earlier code. The reproduction script passes.

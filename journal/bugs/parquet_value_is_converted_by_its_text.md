# A Parquet value was converted by its text

**Found by:** testing of the connectors.

**Symptom:** A float of 123456792 became the integer 123456790, and a UUID in a `bytea` column became its 36 characters. A timestamp in another zone than UTC was accepted as a `time`.

**Cause:** The import parsed the value's shortest text, and checked zones only for dates and timestamps.

**Fix:** A float is widened before it becomes an integer, a UUID gives its 16 bytes, and the check of zones includes `time`.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `ExactImportTest.convertsTheValueOfAParquetFieldAndNotItsText` fails without the fix. The zone has no test.

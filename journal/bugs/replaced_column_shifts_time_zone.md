# A replaced column shifted its times

**Found by:** testing of the PostgreSQL source.

**Symptom:** A store in Berlin replaced a `timestamptz` column by a `timestamp` copy, with `ADD`, `UPDATE`, `DROP` and `RENAME`. The site read the local times as UTC, so each sale moved by two hours.

**Cause:** The site took an unchanged table file as proof of a conversion in UTC, although the column was another one. If it read the catalog between the `DROP` and the `RENAME`, it had also forgotten the earlier type.

**Fix:** A column that gains or loses its zone against its declaration stalls the site unless it is the same column in the same file. The position keeps the fingerprints of lost columns.

**What failed on the way:** nothing.

**Cost:** Such a replacement stalls the site even in UTC, until the types agree.

**Test:** `SourceVersionsTest.stallsAtColumnThatIsReplacedByOneWithoutZone` fails without the fix.

# A zoned Parquet timestamp was shifted into a column without a zone

**Found by:** testing of storage.

**Symptom:** A pandas column in a zone other than UTC got its UTC time in a `timestamp` column, where the same value in a CSV file is refused. An array of zoned timestamps followed the machine's zone and calendar.

**Cause:** Parquet holds the instant in UTC. The zone is only in the Arrow schema of the footer, which the importer did not read. The check for zoned types missed their arrays.

**Fix:** The importer reads the zone, and refuses one other than UTC for a `timestamp` or `date` column. Arrays are read in UTC and the Gregorian calendar too.

**What failed on the way:** Refusing every zoned timestamp was ruled out, since Spark and DuckDB write UTC instants without a zone, which import correctly.

**Cost:** Such a file needs a `timestamptz` column, or an export without the zone. `arrow-format` and FlatBuffers add 230 kB to the package.

**Test:** `ExactImportTest.refusesToDropAZoneOtherThanUtc` and `readsArrayOfZonedTimestampsInUtcAndTheGregorianCalendar`, which fail on the earlier code.

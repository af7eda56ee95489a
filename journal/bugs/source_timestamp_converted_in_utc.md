# A timestamptz source was shifted into a timestamp column

**Found by:** testing of earlier fixes.

**Symptom:** After a store in Tokyo retyped a column, its times moved by nine hours.

**Cause:** The site printed the values in UTC, and dropped the offset.

**Fix:** The site stalls with the cause unless it can read that the database's zone is UTC. It also stalls if a column gains or loses its zone against its declaration, and the table was rewritten. PostgreSQL keeps the file only for a conversion in UTC, which reveals the zone of that session.

**What failed on the way:** Converting in the store's zone was ruled out: the driver overrides the server's default. Inferring that default from `log_timezone` missed the servers that log in UTC.

**Cost:** Such a store stalls until the types agree. A store in UTC whose user cannot read `pg_file_settings` needs `ALTER DATABASE ... SET TimeZone = 'UTC'`. A conversion with `USING` stalls even in UTC.

**Test:** `SourceValuesTest.stallsAtTimestamptzDeclaredWithoutZoneOutsideUtc`, `SourceVersionsTest.stallsAtColumnThatASessionInAnotherZoneRetypes` and `refusesTimestamptzWithoutZoneUntilTheUserCanReadTheDatabasesZone` fail on the earlier code.

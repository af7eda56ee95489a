# A store's zone was guessed from log_timezone

**Found by:** a review of the known bugs (W10).

**Symptom:** A site that could not read its store's zone converted a followed column in UTC if the server logged in UTC. A zone that changed in the configuration files was noticed only at the next connection.

**Cause:** The guess was the fix of [upgrade_stalls_utc_store](upgrade_stalls_utc_store.md), when the only alternative was a stall.

**Fix:** The guess is deleted. The site keeps following, and gives the column the status `UNKNOWN_ZONE`, whose queries fail with the statement to run. For a key or date column, the whole table has that status. A site with such a column reads the zone before each heartbeat.

**What failed on the way:** Nothing.

**Cost:** Store format 7. Up to three small queries for each heartbeat, only at a site that converts a column. Every query of a table fails if the column is the source of its hidden date.

**Test:** `SourceZonesTest.refusesOnlyWhatNeedsAZoneThatItCannotRead` and `stallsOnceAReloadChangesTheZone` fail without the fix. The first replaces `SourceVersionsTest.keepsFollowingTimestamptzWithoutZoneIfTheServerLogsInUtc`, which required the guess.

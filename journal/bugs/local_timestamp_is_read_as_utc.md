# A local timestamp that was declared timestamptz was read as UTC

**Found by:** a review of the wrong results that the README omitted.

**Symptom:** A New York store's times were 5 hours off PostgreSQL's cast.

**Cause:** Only the reverse conversion checked the database's zone.

**Fix:** Both directions stall unless the zone is UTC, also for `date` and arrays. The check reads the server's command line too, and runs again when a zone of the database or a role changes. An upgraded site makes such a table unreadable until it is repaired.

**What failed on the way:** The stall alone was not enough: on an upgraded cluster, the hubs still answered with the shifted times at the last version. `log_timezone` does not stand in for an unreadable zone here, since no earlier release has checked these columns.

**Cost:** A store that keeps UTC in `timestamp` columns needs a zone of UTC that the site can read. A zone that changes only in the configuration files is noticed at the next connection.

**Test:** Every test of `SourceZonesTest` fails without the fix.

# An upgrade stalled a store in UTC

**Found by:** a check of the fix of [source_timestamp_converted_in_utc](source_timestamp_converted_in_utc.md).

**Symptom:** A `timestamptz` column was declared as `timestamp`, the server ran in UTC, and the site's user was no superuser. After the upgrade, the site stalled until `ALTER DATABASE ... SET TimeZone = 'UTC'`.

**Cause:** The site refused every zone that it could not read, also for a column that it had always followed in UTC.

**Fix:** For a column that its position has with a zone already, `log_timezone` stands in for an unreadable zone. The site's values of that column do not change. A new site, a new column and a retyped one still need a readable zone.

**What failed on the way:** pgjdbc always sends `TimeZone` when it connects, so no session of the site shows the server's default.

**Cost:** If such a server logs in UTC but runs in another zone, the column stays in UTC, as before the upgrade.

**Test:** `SourceVersionsTest.keepsFollowingTimestamptzWithoutZoneIfTheServerLogsInUtc` fails without the fix.

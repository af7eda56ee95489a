# Some time zones have other offsets before 1970 than in Debian's PostgreSQL

**Found by:** testing of SQL.

**Symptom:** `timestamp '1880-01-01' AT TIME ZONE 'EST5EDT'` is 04:56:02 UTC, and 05:00:00 in PostgreSQL 15 with Debian's tzdata 2025b. A comparison of all zones on one day in each of 14 years from 1800 to 2026 found over 100 that differ, among them `Europe/Amsterdam`. From 1970 on, only `America/Tijuana` and its aliases did, last in 1975.

**Cause:** Carpool uses the JDK's time zone database, here 2026a, which merges zones that have agreed since 1970: `EST5EDT` is `America/New_York`. Debian's keeps their separate histories.

**Fix:** Every node uses a bundled copy of Debian's database; see [the design](../literals-and-zones.md).

**What failed on the way:** At first no fix was tried. PostgreSQL's values depend on its installation's database, so no bundled one matches every server, and a refusal would also affect answers that agree today.

**Cost:** New zone rules need a release. Retained aggregates that used the JDK's rules are fetched again. Until its site is back, a hub serves one whose zones have the same offsets at all times in the hub's JDK and in the bundled database. Comparing them only from 1970 on would cover 100 more zones, but no node knows the site's earliest timestamp.

**Test:** `BoundaryAgreementTest.mergedZoneKeepsItsHistory`, `ZoneDatabaseTest` and `ZoneDependenciesTest`.

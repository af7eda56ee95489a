# The upgrade discards the hubs' reference tables

**Found by:** the promise check, from a warning in the logs of an upgrade from commit 77df4f52.

**Symptom:** Every upgraded hub ignored its stored reference tables and copied them again. If site 0 was offline, or still on
its old release, every query with a reference table failed with 08006.

**Cause:** The stored copy is JSON, and contains a `ChangeReport`. Its field `precedes_merge` was replaced by `merges`, and an
unknown field fails the decoding. A hub treats that like a damaged file, so no test with a running site 0 noticed.

**Fix:** The field is ignored. That release always stored `false` in it.

**Test:** `UpgradeIT.servesAnOfflineSiteOnlyFromDataOfTheLastRelease` failed for site 0 with 08006.
`bench/promises run --upgrade-from ... --offline-site 0` checks it under load.

# A timestamptz source was shifted into a timestamp column

**Found by:** the follow-up tester.

**Symptom:** After a store in Tokyo retyped a column, its times moved by nine hours.

**Cause:** The site printed the values in UTC, and dropped the offset.

**Fix:** The site stalls with the cause unless the database's zone is UTC.

**What failed on the way:** Converting in the store's zone was ruled out: the driver overrides the server's default, so the site can only infer it. A zone that is set only in a configuration file that the site's user cannot read, with `log_timezone` in UTC, or only by the store's sessions, is not noticed.

**Cost:** Such a store stalls until the types agree.

**Test:** `SourceValuesTest.stallsAtTimestamptzDeclaredWithoutZoneOutsideUtc`, which fails on the earlier code. The reproduction script passes. `SourceLimitsTest.keepsTimesThatASessionInAnotherZoneRetypes` is expected to fail.

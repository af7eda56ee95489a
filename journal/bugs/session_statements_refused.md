# Valid names, time zones and savepoints were refused

**Found by:** testing of clients.

**Symptom:** A `WITH` query named `pg_totals`, three forms of `SET TIME ZONE`, and a savepoint before 1,000 others all failed.

**Cause:** Catalog queries were recognized by a prefix alone, the zone parser lacked those forms, and the oldest savepoint was dropped.

**Fix:** A name counts as a catalog relation only if the statement does not define it. Intervals, fractional hours and POSIX rules of the form `Mmonth.week.day` are parsed. Savepoints are bounded in bytes, and only one whose name was reused gives way.

**What failed on the way:** nothing. POSIX rules with day numbers are still refused.

**Cost:** A node knows at most 1,000 POSIX zones with rules.

**Test:** `SessionStateTest`.

# A past instant showed later changes of a saved table

**Found by:** testing of saved tables and roles.

**Symptom:** With `as_of_version` at an instant 12 s before a `TRUNCATE`, the table was empty. It took only a period without an answer.

**Cause:** The commit got the version after the latest answer, however old that was. Replaced views, tables and columns were dated in the same way.

**Fix:** A change gets [the time of its log entry](../change-versions.md).

**What failed on the way:** Nothing, but a version for each commit needed [a longer history](saved_table_keeps_64_versions.md).

**Cost:** About 40 bytes for each log entry, and version 5 of the log's format. A row-by-row load keeps each replaced file, within the owner's quota for past rows.

**Test:** `ChangeVersionTest` and `QueryLogTest.leaderDatesAChangeByItsClock` fail without the fix. `LogClockTest` covers wrong clocks. The reproduction passes.

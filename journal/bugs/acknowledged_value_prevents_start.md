# One acknowledged value prevents every start

**Found by:** testing of storage

**Symptom:** A bytea of 10.5 MB, or the lowest interval, got 200. The site then exited at each start.

**Cause:** The log's reader had a limit that its writer lacked, and DuckDB cannot parse that interval's text. Any error
during the replay ended the process.

**Fix:** The reader has no limit on strings, and rewrites that interval as a sum, so affected sites start with their
commits. A commit that still cannot be applied leaves the site fenced and listening, with every commit before it. While
pending commits cannot be applied, a running site acknowledges no more, and says so in `/health`.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `StoreRecoveryTest.replaysAValueAboveTheLimitOfTheJsonReader` and
`startsFencedWithTheCommitsBeforeOneThatCannotBeApplied`, and
`StoreSchemaChangeTest.replaysTheLowestIntervalOfAnEarlierRelease`.

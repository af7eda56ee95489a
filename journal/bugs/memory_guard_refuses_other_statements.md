# The memory guard refused statements that used little memory

**Found by:** a review of the guard, and confirmed with a unit test.

**Symptom:** A statement failed with 54000 if the process's memory passed its limit during both of its runs, whichever statement had caused that.

**Cause:** Repetitions ran one at a time, but beside the first runs of new statements, and beside each other after a wait of 10 s. So a second oversized query was enough.

**Fix:** Only a repetition that ran by itself is refused. Any other runs a third time, while new statements wait. If it cannot run by itself even then, it fails with 53200, which the leader retries.

**What failed on the way:** A read-write lock would have delayed each new statement by 10 s for as long as a third run lasts. The exclusion now ends after 10 s.

**Cost:** On a busy node, an oversized query is interrupted three times instead of twice, and other statements wait for its last run.

**Test:** `StatementLimitsTest.repetitionBesideAnotherStatementIsNotRefused`.

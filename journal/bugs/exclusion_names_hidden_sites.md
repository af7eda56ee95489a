# An answer named offline sites that its user may not read

**Found by:** testing of faults.

**Symptom:** An analyst with `sites` got the ids of all offline sites from `excluded_sites()`, which `/v1/status` hides. Its complete answers were also marked partial.

**Cause:** An automatic exclusion ignored privileges.

**Fix:** It chooses only among the user's sites.

**What failed on the way:** Nothing.

**Cost:** During an outage, users with different sites share fewer executions.

**Test:** `AccessControlTest.answerNamesNoExcludedSiteThatItsUserMayNotRead`.

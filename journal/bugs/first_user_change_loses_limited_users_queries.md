# The first change of users hid the queries of limited analysts

**Found by:** testing of the guards.

**Symptom:** After an unrelated `cluster apply`, an analyst with `sites` got 404 for its queries, and its running one was cancelled.

**Cause:** The log did not know the users of `node.json`, so it assumed that all had been unlimited.

**Fix:** The first `ChangeUsers` carries those users, and is compared with them like any later one. The leader now cancels queries without an owner continuously, so a lost reply cannot skip that.

**What failed on the way:** nothing.

**Cost:** `ChangeUsers` has a new field. Entries without it replay as before.

**Test:** `QueryTableTest.firstChangeOfUsersKeepsTheQueriesOfUnchangedUsersOnly`.

# A past version showed rows to which the reader never had a right

**Found by:** a review of the documented limits (A1, S5).

**Symptom:** With `as_of_version`, a new grantee read rows that had been deleted before the grant. A partner whose row was deleted from the list in a view's filter read on for 8 days.

**Cause:** Past versions were read with today's rights, and only views with `current_user` were refused.

**Fix:** `PastAccessCheck` requires that the reader by itself could have read every table, column and site of the query at each version since. The log keeps an [access history](../access-history.md) for that. An older version that the cluster chooses, as in an outage, is not checked.

**Cost:** Answers lag the clock by a few seconds, so one from just after a grant can have a version that its reader cannot repeat.

**Test:** `PastAccessTest`, `AccessHistoryTest`. `PastVersionIT` expected the past of a granted view without `current_user`, and now expects 72000.

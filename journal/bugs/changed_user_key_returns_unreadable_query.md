# A key returned a query that its user could no longer read

**Found by:** testing of the guards.

**Symptom:** After a change of privileges, a repeated submission got 202 with an id that got 404.

**Cause:** Keys were looked up by user name alone.

**Fix:** A key counts only if its query belongs to the current user of that name. A key that is found is looked up again after a barrier.

**What failed on the way:** Changing the rule for all entries would have made a replay of an older log assign other ids, so it applies only to entries with `min_query_id`.

**Cost:** A retry takes one log append.

**Test:** `AccessControlTest.keyOfARemovedUserStartsANewQuery` and `QueryTableTest.submissionWithoutMinQueryIdReplaysAsItWasFirstApplied`.

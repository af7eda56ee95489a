# An offline site stored NULL instead of the new default after `DEFAULT NULL`

**Found by:** testing of operations. It was a regression of [late_commits_change_values](late_commits_change_values.md).

**Symptom:** A column with `DEFAULT NULL` was dropped, and added again with `DEFAULT 9`. An offline site's row that omitted it got NULL.

**Cause:** `LateCommits` took the NULL for explicit, because the dropped column had a default.

**Fix:** `DEFAULT NULL` counts as no default.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `LateCommitsTest.givesTheNewDefaultAfterDefaultNull` fails without the fix.

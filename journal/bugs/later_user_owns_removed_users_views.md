# A later user of the same name owned a removed user's views

**Found by:** testing of earlier fixes.

**Symptom:** A new, limited `ana` replaced the removed `ana`'s view over a table that it could not read.

**Cause:** A view names its owner, and a removal left that name.

**Fix:** The log entry that changes the users also gives the first operator every view whose owner is not in both the old and the new users. That covers users that an earlier release removed.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `AccessControlTest.viewsOfARemovedUserPassToTheOperator`.

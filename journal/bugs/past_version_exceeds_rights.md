# A past version passed with a later grant of the site or date column

**Found by:** testing of the fix of [past_version_ignores_rights](past_version_ignores_rights.md).

**Symptom:** A filter on a site or date column that was granted later got no 72000, nor did a granted view with such a filter. Neither did a role that one transaction had dropped and created again.

**Cause:** The check took the columns from the fragments, which hold those two as ranges. The history knew roles by name, and saw no gap.

**Fix:** The columns are those that the query and its views name. Roles have ids, and the periods of a namesake do not count.

**Test:** `PastAccessTest`, with columns that only the text names, and the single transaction.

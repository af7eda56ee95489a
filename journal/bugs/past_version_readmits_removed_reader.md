# A past version let a removed reader through a view's filter

**Found by:** testing of roles beside past versions.

**Symptom:** A granted view filtered by `current_user IN (TABLE readers)`. After its owner had deleted a reader's row, that reader set `carpool.as_of_version` and read the view for 8 more days.

**Cause:** The table of readers is a privilege in effect, but was read at the past version like all data.

**Fix:** A query with an `as_of_version` fails with 72000 if it reads a granted view, and one of its views uses `current_user`.

**What failed on the way:** Reading only the list at the current version would mix two snapshots, and nothing marks which table is the list.

**Test:** `PastVersionIT.grantedViewRevealsNothingThroughAPastVersionOrASchemaChange`.

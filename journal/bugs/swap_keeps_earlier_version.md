# After a swap, a query had other rows at the same version

**Found by:** testing of saved tables.

**Symptom:** A table was swapped by renames, or a view was replaced, between two runs of one query. Both answers had the same `snapshot_version`, and `as_of_version` of the second failed with 72000.

**Cause:** A query's lowest version was the last write of its tables' rows. A rename writes none, so the query read the new names at the leader's current version.

**Fix:** The lowest version includes the last replacement of each table's name. That of a view is required unless an offline site holds the query back.

**What failed on the way:** Requiring a view's version in an outage too would fail every dashboard whose view a nightly job replaces. That left [a wrong answer](replaced_view_keeps_version_during_outage.md), so it is now required too.
The promise check missed the bug, since its swaps also write the table.

**Cost:** A join with a table that was swapped during an outage waits for the site, as after a write.

**Test:** `SavedTableSnapshotTest.answerAfterARedefinitionCanBeReadAgainAtItsVersion` fails without the fix.

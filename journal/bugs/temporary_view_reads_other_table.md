# A temporary view read another table after a swap

**Found by:** testing of the features for data teams.

**Symptom:** After another session's swap, the view read the new table's columns by position.

**Cause:** A rename rewrote only the views in the log and those of its own session. Inputs were then found by name.

**Fix:** `RelationSet` finds the inputs of temporary views by id. If one was dropped, the view no longer exists for queries, but can be dropped.

**Test:** `SavedTableSnapshotTest.temporaryViewFollowsItsInputByIdentity`.

# An unrelated schema change made an offline site delete commits from after a drop

**Found by:** the operator tester.

**Symptom:** A table was dropped, an offline site committed a row to it, another table changed, and the first was added
again. The site deleted the row when it reconnected.

**Cause:** `LateCommits` took the catalog version before the addition for that of the drop.

**Fix:** The catalog records the version that last dropped each table and column.

**What failed on the way:** Nothing. Drops by an earlier release have no record, and keep the old estimate.

**Cost:** One more entry in the catalog for each dropped name.

**Test:** `LateCommitsTest.keepsARowFromBetweenTheDropAndAnUnrelatedChange` and
`keepsAValueFromBetweenTheDropAndAnUnrelatedChange` fail without the fix. Two tests are expected to fail. `LateCommitsTest.keepsARowFromAfterADropByAnEarlierRelease` shows the old estimate. `StoreSchemaChangeTest.keepsARowFromAfterAnEarlierReleaseAddedItsTableAgain` shows that even commits from after the addition are deleted if commit 9749675, which recorded no times, made both changes.

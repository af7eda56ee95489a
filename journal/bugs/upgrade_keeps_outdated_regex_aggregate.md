# An upgrade kept aggregates that the earlier release had computed wrongly

**Found by:** testing of operations.

**Symptom:** Commit 9749675 counted 0 matches of `[[:<:]]Smith`. After the upgrade the query still answered 0 instead of 2,000, and -1 after a deletion.

**Cause:** A definition names a Java function, so it stays the same when that function is corrected. The hub restored the old cells, and added changes with the new meaning. A site's pre-aggregates can have such keys too.

**Fix:** The hub's manifest has format version 3. From an earlier one, the hub discards each aggregate that calls a Java function. A site drops such pre-aggregates once, and records that with a marker table. A later correction of a function must change both.

**What failed on the way:** Nothing.

**Cost:** After the upgrade, those aggregates are transferred again, and cannot serve an offline site until then.

**Test:** `RenamedTableTest.upgradeDiscardsAggregatesOfJavaFunctions`. Sites no longer have pre-aggregates.

# Both copies of a result stayed in one zone

**Found by:** the project's own records (A6).

**Symptom:** The status promised the survival of a zone that had both copies.

**Cause:** A pass moved a copy only from a failed hub.

**Fix:** A pass also moves a copy from its own zone to another, and the status says no until then.

**What failed on the way:** Nothing.

**Cost:** Such a page has up to four copies.

**Test:** `ResultRepairerTest.movesACopyToAnotherZoneOnceThatIsReachable` and `ClusterCopiesTest.copyInTheSameZoneOrOnARemovedHubDoesNotCount`.

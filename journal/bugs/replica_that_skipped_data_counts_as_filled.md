# A replica that had skipped data counted as a copy

**Found by:** the project's own records (A7).

**Symptom:** The status promised a zone's survival, although the other replica had no space for an offline site's data.

**Cause:** `StandbyCopier` reported a skipped site as copied.

**Fix:** The hub reports its skipped sites. They count against `survives_loss` and against the removal of the other replica.

**What failed on the way:** `filled_replicas` still lists such a hub. It routes reads and ends a repair, so a hub at its budget would lose its share of the work, and block later repairs.

**Cost:** None.

**Test:** `StandbyTest.reportsTheSitesThatDoNotFitTheDisk` and `ClusterCopiesTest.replicaThatSkippedDataDoesNotCount`.

# During an outage, a replaced view gives other rows at the same version

**Found by:** testing of [swap_keeps_earlier_version](swap_keeps_earlier_version.md), whose remainder it is. **It is open.**

**Symptom:** A site was offline for 25 s, and a view was replaced between two runs of one query. The answers differed, with one `snapshot_version` and `stale: false`.

**Cause:** A view's version is only preferred, so that its readers do not wait for an offline site. The fallback then reads the new definition at an earlier version.

**Test:** `SavedTableSnapshotTest.replacedViewGivesNoOtherRowsAtTheVersionOfAnOutage` is an expected failure.

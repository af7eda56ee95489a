# After the upgrade, an offline site's measures under date conditions are not served

**Found by:** the promise check, with `--upgrade-from` 77df4f52, `--offline-site 1` and `--set retention.materialization=never`.

**Symptom:** A hub of commit 77df4f52 holds a store's aggregates, but not its columns. The store is offline during the upgrade.
A query with a measure such as `sum(amount) FILTER (WHERE day >= ...)` fails with 08006 until that store is upgraded.
Of 254 queries from the 128 templates of the dashboards workload, the old release served all for an offline store, and the new
one 246, with the same rows. The other 8 had such measures.

**Cause:** The old release had the date condition in the aggregate's measure. The query now compiles to
[one fragment for each period](../time-conditions.md#periods), with plain measures, which that aggregate does not have.

**Fix:** None. The leader would have to compile a waiting query again in the old way, which only this upgrade needs.

**What failed on the way:** Nothing was tried.

**Test:** `UpgradeIT.servesAnOfflineSiteAMeasureUnderADateCondition` is expected to fail.

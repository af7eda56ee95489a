# After the upgrade, an offline site's measures under date conditions were not served

**Found by:** the promise check, with `--upgrade-from` 77df4f52, `--offline-site 1` and `--set retention.materialization=never`.

**Symptom:** A hub of commit 77df4f52 holds a store's aggregates, but not its columns. The store is offline during the upgrade.
A query with a measure such as `sum(amount) FILTER (WHERE day >= ...)` fails with 08006 until that store is upgraded.
Of 254 queries from the 128 templates of the dashboards workload, the old release served all for an offline store, and the new
one 246, with the same rows. The other 8 had such measures.

**Cause:** The old release had the date condition in the aggregate's measure. The query now compiles to
[one fragment for each period](../time-conditions.md#periods), with plain measures, which that aggregate does not have.

**Fix:** When the hubs hold no version of a query's aggregates for an offline site, the leader compiles it again without periods,
and tries that form once for each wait. If the hubs lack that too, or it fails, the query waits in its usual form.

**What failed on the way:** Nothing. Matching the old measures at the hub was not built: a period's fragment has dates, and the old aggregate has none.

**Cost:** A query that has periods and waits for a site can make the other sites send its undivided aggregate as well. Other waiting queries pay one cached compilation.

**Test:** `UpgradeIT.servesAnOfflineSiteAMeasureUnderADateCondition`, and `WindowSchedulerTest.waitsForAnOfflineSiteIfTheAlternativeFailsOrAlsoNeedsIt`.

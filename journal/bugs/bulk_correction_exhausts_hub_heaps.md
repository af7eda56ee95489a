# Moving kept results through a bulk correction ended the hubs

**Found by:** testing of aggregates.

**Symptom:** After eight stores corrected all their amounts, four panels with `max` ended both hubs with `OutOfMemoryError`.

**Cause:** `ShardRows.getChanges` gathered the changes of all sites without a limit, and every worker then copied them for its own result.

**Fix:** The changes count against the limit on gathered rows, beyond which the aggregate is dropped and built again. One task at a time may hold many changed rows, in maintenance or in DuckDB.
The [limits on the logs](bulk_correction_crashes_hubs.md) apply too.

**What failed on the way:** nothing.

**Cost:** Aggregates move through a large change in turn. A change of more rows than `hub.pool_mib` has half-kibibytes costs a new build.

**Test:** `BulkChangeMemoryTest`.

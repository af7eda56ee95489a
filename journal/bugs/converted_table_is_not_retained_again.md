# A site that goes offline right after a table's conversion is not served

**Found by:** testing of faults, in an upgrade from commit ee364944 with three hubs.

**Symptom:** A store was stopped 8 s after the last site had connected. All 15 queries on the table with only a timestamp failed with 08006, although the hubs had served them for an offline store a minute earlier. The 15 on a table with a date were answered.

**Cause:** The leader gives the table its [hidden date](../../docs/query-cost.md#the-date-column) under a new name. Hubs drop what they hold under the old one, and only a query fetches it again.

**Fix:** None. The hubs would have to keep the old table current until the new one covers it, and the leader would have to compile a query against either. Converting only at `cluster apply` would leave the moment to an operator, but most clusters would then never be converted.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** `HiddenDateIT.servesASiteThatGoesOfflineAfterTheConversion` is expected to fail.

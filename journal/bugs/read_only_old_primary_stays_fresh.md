# A read-only former primary gave fresh answers

**Found by:** a failover test with real standbys.

**Symptom:** The primary was made read-only, and its standby promoted. After 40 s, fresh answers still lacked the new primary's row.

**Cause:** Heartbeats succeed in a read-only transaction, and the driver tests for a primary only when it connects.

**Fix:** The catalog read after each heartbeat includes `default_transaction_read_only`, and a change restarts the session. A URL with several hosts defaults to `targetServerType=primary`. While its only host is read-only, the site checks every 5 s where that address leads.

**What failed on the way:** See [the design](../postgres-failover.md).

**Cost:** One connection every 5 s to a read-only server.

**Test:** `SourceFailoverTest.confirmsNoVersionFromAReadOnlyFormerPrimary` and `followsAReadOnlyServerUntilItsAddressLeadsToAnother` fail without the fix.

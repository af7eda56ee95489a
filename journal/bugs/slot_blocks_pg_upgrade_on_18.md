# A stopped site's slot blocked pg_upgrade

**Found by:** a failover test with real standbys.

**Symptom:** `pg_upgrade --check` of PostgreSQL 18 refused the slot of a site that had caught up and stopped cleanly.

**Cause:** The site confirmed its position every 5 s, and not when it stopped.

**Fix:** A stopping site waits for one last heartbeat, stores its position and advances the slot to it.

**What failed on the way:** Advancing alone was ruled out, since a heartbeat in flight would remain in the slot. A heartbeat now gets its time under the lock that consumes the request, so one request never causes two.

**Cost:** A stop takes up to 3 s longer. A commit after the stop still blocks `pg_upgrade`, until the slot is dropped.

**Test:** `SourceFailoverTest.leavesNothingInTheSlotAfterACleanStop` fails without the fix. A complete `pg_upgrade` was run once under a cluster.

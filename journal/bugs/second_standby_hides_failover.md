# A slot on a second standby hid a failover

**Found by:** a review of the [failover design](../postgres-failover.md).

**Symptom:** Two standbys were promoted to timeline 2. A site that moved from one to the other kept the first one's rows, if the second had a slot exactly at its position.

**Cause:** The system identifier and the timeline id were equal, and the stream repeated no commit to compare.

**Fix:** Before a copy on any timeline but the first, the site commits or aborts 48 empty transactions at random, and stores their ids and outcomes. Each later session compares them with `pg_xact_status`.

**What failed on the way:** These were considered. The timeline's history file is equal for standbys that were promoted at one LSN. The postmaster's start time changes at every restart. Leaving the last commit unconfirmed blocks `pg_upgrade`.

**Cost:** 48 transaction ids for each copy, and 96 small queries for each session, on promoted servers only. [copied_slot_hides_restore](copied_slot_hides_restore.md) covers discarded outcomes and later disk images.

**Test:** `SourceFailoverTest.copiesAgainFromASecondStandbyWithASlotAtItsPosition` fails without the fix.

# A switch back to the former primary stalled the site

**Found by:** a failover test with real standbys.

**Symptom:** After a switchover, DDL with `VACUUM` and a switch back, the site retried "could not map filenode" without end.

**Cause:** The former primary still had its slot, behind the site's position. The other server had meanwhile removed the catalog rows that this slot needed.

**Fix:** The timeline differs, so the site replaces the slot and copies again.

**What failed on the way:** Matching the message was ruled out. The same slot can also fail with "requested WAL segment has already been removed".

**Cost:** None.

**Test:** `SourceFailoverTest.replacesTheSlotThatAFormerPrimaryStillHas` fails without the fix, with the second message. The first was reproduced on a running cluster, before and not after the fix.

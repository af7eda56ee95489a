# The audit log had a cascaded drop after the view's new creation

**Found by:** testing of the last fixes of the SQL fixes.

**Symptom:** One transaction ran `DROP VIEW base CASCADE` and created a dependent view again. That view's last event was `view_dropped`, although it existed.

**Cause:** The fix of [audit_omits_cascaded_views](audit_omits_cascaded_views.md) records the dependent views after all of a transaction's statements.

**Fix:** A commit returns the dependent views of each change, and their events follow that change's own.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `AccessControlTest.auditLogOrdersACascadedDropBeforeALaterCreation`, which failed before.

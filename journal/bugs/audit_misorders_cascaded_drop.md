# The audit log has a cascaded drop after the view's new creation

**Found by:** testing of the last fixes of the SQL fixes.

**Symptom:** One transaction ran `DROP VIEW base CASCADE` and created a dependent view again. That view's last event was `view_dropped`, although it existed.

**Cause:** The fix of [audit_omits_cascaded_views](audit_omits_cascaded_views.md) records the dependent views after all of a transaction's statements.

**Fix:** None; it stays open. The earlier fix was kept, since a missing event is worse than a misordered one. Returning the dependent views for each statement is left to try.

**What failed on the way:** Nothing was tried.

**Cost:** None.

**Test:** `AccessControlTest.auditLogOrdersACascadedDropBeforeALaterCreation` is expected to fail.

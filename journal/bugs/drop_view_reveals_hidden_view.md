# DROP VIEW revealed a view that does not exist for the user

**Found by:** testing of the guards.

**Symptom:** `DROP VIEW` of a view over a forbidden column failed with 42501, and that of a missing view with 42P01. That of a forbidden table failed with 42809.

**Cause:** The statement checked the owner among all views, without the user's privileges.

**Fix:** It treats a hidden table, or another user's hidden view, as missing. The audit event now shows `IF EXISTS`, since such a statement can succeed without dropping the view.

**What failed on the way:** The first fix left out tables, which testing of clients found.

**Cost:** None. All users share one set of names, so `CREATE VIEW` still fails for a name that is taken.

**Test:** `AccessControlTest.hiddenColumnsAndTablesDoNotExistForTheUser`.

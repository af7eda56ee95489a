# The audit log omitted the views that CASCADE dropped

**Found by:** an observation in testing, confirmed by the test below.

**Symptom:** `DROP VIEW v CASCADE` dropped other users' views, and no `view_dropped` event named them.

**Cause:** The event repeated the statement. Only the commit knew the dependent views.

**Fix:** The commit returns them, and each gets its own event, over HTTP and the PostgreSQL protocol. They are collected for each statement, so a view is also recorded if the same transaction uses its name again.

**What failed on the way:** Nothing.

**Cost:** One more event for each dependent view.

**Test:** `AccessControlTest.auditLogNamesTheViewsThatCascadeDrops`.

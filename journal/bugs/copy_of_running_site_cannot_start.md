# A file copy of a running site cannot be started

**Found by:** testing of storage

**Symptom:** If a checkpoint fell into the copy, the site exited at its start. No document said how to take a backup.

**Cause:** The copy had DuckDB's log from a later checkpoint than its database file.

**Fix:** A site renames a log or a file that DuckDB refuses as damaged, and starts on what is left. Its marker and its
hubs then fence it like any old backup. The recovery page has two backup procedures.

**What failed on the way:** Nothing.

**Cost:** The renamed files stay until an operator deletes them.

**Test:** `DatabaseRecoveryTest`, and `SiteBackupIT`, which follows the documented procedure under writes.

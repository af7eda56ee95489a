# A database's lock_timeout blocked a new copy

**Found by:** testing of the connectors.

**Symptom:** With `lock_timeout` set for the database and longer transactions, creating the slot always failed.

**Cause:** The site reset the other timeouts of its sessions, but not this one.

**Fix:** It resets it.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SourceMaintenanceTest.createsItsSlotDespiteTheDatabasesLockTimeout` fails without the fix.

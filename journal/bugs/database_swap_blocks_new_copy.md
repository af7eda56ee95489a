# A swapped database was never copied

**Found by:** testing of the sources.

**Symptom:** A restored database took the name of the site's. The site reported both that its slot was missing and that it existed.

**Cause:** Slot names are unique in a server, but the site looked only in its current database.

**Fix:** A fenced site drops an inactive slot of its name in another database, if the server is the same and the slot is not ahead of the site's position. Any slot that was created later is ahead. Otherwise the error names the database and the statement.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `SourceMaintenanceTest.copiesADatabaseThatHasTakenTheNameOfItsOwn` and `keepsALaterSlotOfItsNameInAnotherDatabase` fail without the fix.

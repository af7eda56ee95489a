# Suspected: a backfill reads another table of the same name

**Found by:** reading the code.

**Symptom:** None was reproduced. A test created a table of the same name earlier in the search path just before a backfill's `COPY`, and renamed it after the reply. The unchanged site had the right values.

**Cause:** The site read its tables by the shortest name that found them when it read the catalog. Probably the backfill's transaction, which has locked the table already, does not resolve that name again.

**Fix:** As a precaution, each statement that reads or locks a table names its schema.

**What failed on the way:** The attempt to reproduce it.

**Cost:** None.

**Test:** None, since that test passed without the change.

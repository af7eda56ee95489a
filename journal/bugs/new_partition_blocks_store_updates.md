# The publication blocked the updates of a new partition

**Found by:** the project's own manual.

**Symptom:** A store created a partition of a table without a key. PostgreSQL refused that partition's updates and deletes from then on, and the site reported nothing.

**Cause:** A partition is published with its root, but does not inherit `REPLICA IDENTITY FULL`.

**Fix:** If the site created the publication, it owns the tables, and sets the identity when it sees the partition. It waits at most 100 ms for the lock, and tries again every 5 s. Until then, and for another owner's publication, it warns with the statement.

**What failed on the way:** Only an event trigger could act within the store's own transaction. It needs a superuser, and would put Carpool's code into all of the store's DDL. The same holds for a [virtual column on PostgreSQL 18](publication_blocks_updates_on_18.md).

**Cost:** Updates of a new partition still fail for up to 5 s, and while the site is off. The site now alters a store's table.

**Test:** `SourceLimitsTest.unblocksTheUpdatesOfANewPartitionOnceItCanLockIt` fails without the fix. `onlyReportsANewPartitionOfAPublicationThatItDidNotCreate` covers the warning.

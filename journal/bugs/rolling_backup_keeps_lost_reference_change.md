# A restored site joined with a reference row that site 0 lacked

**Found by:** testing of recovery.

**Symptom:** After a backup that copied site 0 before another site, joins in the restored cluster returned a category
that `products` did not have.

**Cause:** The site trusted its replica whenever the incarnation of site 0 matched. No restored hub had seen the lost
commit, so the incarnation stayed.

**Fix:** After each new connection to a hub, a site sends the checksum of a replicated column before it uses that
column. The hub answers a mismatch with a new copy. Only verified columns predict others.

**What failed on the way:** nothing.

**Cost:** One round trip and one scan for each column that is used after a connection. A hub caches its checksums.

**Test:** `ReferenceStoreTest.aReplicaDiscardsACommitThatARestoredClusterLacks`, with and without a restart of the site.

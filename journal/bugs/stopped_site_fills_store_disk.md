# A stopped site's slot can fill its store's disk

**Found by:** the project's own records.

**Symptom:** If `max_slot_wal_keep_size` is removed after a site's first start, the slot retains WAL without a limit while the site is off.

**Cause:** Only the server can limit a slot that no client uses.

**Fix:** Open, and no fix was tried. A site that is off cannot act, and its user may not change server settings. The only slot that ends with its client is a temporary one, which would need a copy of all tables at every reconnection and every DDL. A first start refuses such a server, and `carpool status` warns later.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourceLimitsTest.stoppedSiteRetainsBoundedWal` is expected to fail.

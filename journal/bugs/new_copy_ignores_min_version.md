# A new copy can precede the carpool.min_version of its rows

**Found by:** the connector tester.

**Symptom:** After a lost slot, a snapshot had a sale without the product that it named.

**Cause:** The message is only in WAL that the site never decodes, so the copy starts at the store's clock.

**Fix:** Open, and no fix was tried. The WAL is gone with the slot, and the rows do not record the message. The only safe version is the limit of the clock skew, an hour ahead, and every snapshot would follow it there. The error needs another site's clock to be ahead, and ends once snapshots pass the named commit.

**What failed on the way:** nothing.

**Cost:** none.

**Test:** `SourceLimitsTest.newCopyFollowsMinVersion` is expected to fail. The reproduction script failed at first, and passed once sites reported their commits to the hubs within a second, which lets snapshots pass the named commit sooner.

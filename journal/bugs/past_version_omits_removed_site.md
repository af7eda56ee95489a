# A version from before a site's removal omitted that site

**Found by:** checking a record of clients' requests.

**Symptom:** A total at a version between the last answer and the removal of a store lacked that store, without an error or a mark.

**Cause:** The new set of sites began at the version after the latest answer.

**Fix:** It begins at [the time of its log entry](../change-versions.md). A query at an earlier version that reads the site fails with 72000.

**What failed on the way:** Nothing.

**Cost:** None beyond that mechanism's.

**Test:** `ChangeVersionTest.instantBeforeARemovalCoversTheRemovedSite` fails without the fix. The reproduction passes.

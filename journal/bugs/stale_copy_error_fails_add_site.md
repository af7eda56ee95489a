# One lost connection made `add-site` fail during a healthy retry

**Found by:** testing of the last fixes.

**Symptom:** The creation of a slot waited for a long transaction, and lost its connection once. The retry waited normally, but `add-site` failed after 30 s.

**Cause:** The fix of [slot_of_other_database_blocks_add_site](slot_of_other_database_blocks_add_site.md) marked the copy as failed after any error from the server.

**Fix:** A lost connection does not mark it.

**What failed on the way:** Nothing.

**Cost:** `add-site` keeps waiting if every attempt loses its connection.

**Test:** `SourceStallTest.retryAfterALostConnectionCountsAsACopy` fails without the fix.

# A site refuses a complete copy after one start on an empty disk

**Found by:** testing of storage

**Symptom:** The documented restore left the site fenced.

**Cause:** The automatic import wrote a higher incarnation to the marker, and every lower one counted as a loss.

**Fix:** A provisional import leaves the marker alone. A history with commits also supersedes a marker without any,
which earlier releases may have left.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `StoreRecoveryTest.servesACompleteCopyAfterAStartOnAnEmptyDisk`.

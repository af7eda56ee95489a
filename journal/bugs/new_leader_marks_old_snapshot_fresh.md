# A new leader marked a transaction's old snapshot as fresh

**Found by:** testing of the core, with clock jumps under load.

**Symptom:** One store's clock was 5 minutes ahead, and the leader changed during a repeatable-read transaction. 79 s later, a read of a saved table had an age of 1.4 s.

**Cause:** A leader estimated the age of a version that it had not chosen from its own clock, although versions follow the fastest site. Only the sites that a query reads corrected that estimate.

**Fix:** The session measures its snapshot's age on its monotonic clock. The leader's estimate uses the clock of the versions.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `UnavailableSitesTest.pinnedSnapshotStaysStaleIfANewLeaderUnderstatesItsAge` fails without the fix. The reproduction passes.

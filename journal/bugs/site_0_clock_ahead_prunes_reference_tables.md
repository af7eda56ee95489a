# A wrong clock at site 0 failed every join after its correction

**Found by:** testing of the core.

**Symptom:** Site 0's clock was three days ahead at its first start, or at one commit before a hub's replacement. Every query on reference tables then failed.

**Cause:** A new hub copied the tables at site 0's time. That closed a future version at the site, and the hub pruned its copy to the day before that version.

**Fix:** If that time is more than `query.max_clock_skew_s` ahead, the hub copies at its own time.

**What failed on the way:** Nothing.

**Cost:** A hub whose clock is far behind may leave the copy to the first query.

**Test:** `ReferenceStoreTest.theFirstCopyClosesNoVersionFarAheadOfTheHub`.

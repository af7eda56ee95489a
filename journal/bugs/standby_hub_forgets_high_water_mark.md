# Hubs forget the mark that reveals a rollback

**Found by:** testing of operations

**Symptom:** After one hub lost its disk and the other restarted, a rolled-back site served without an answered commit.

**Cause:** Copied marks were only in memory, and were never copied back.

**Fix:** A hub saves every hub's marks, each under that hub's name, and passes all of them on. A site now also reports
to its standby itself.

**What failed on the way:** Nothing.

**Cost:** `high-water-marks.json` has format 2, and is about twice as large.

**Test:** `HighWaterMarkTest.aHubWithAnEmptyDiskGetsTheMarksOfItsPeer`.

The outside reproduction now reads the site's hubs from the topology's `shards`. Its trigger and expected values are unchanged.

# Versions went back after a leader's clock was ahead

**Found by:** a review of the remainders of [an earlier fix](leader_clock_jump_outlasts_correction.md) (W18).

**Symptom:** A leader started with its clock a day ahead, with one live hub or with hubs that shared its clock. `SELECT 1` got a version a day ahead, and later answers had lower ones.
Every later commit to a saved table had to be above that answer, so joins with it waited for a day.

**Cause:** Only two credible hubs, or a jump of its own clock, could overrule the leader.

**Fix:** If most sites are connected, and none has a clock that would let it close the version, the version follows the latest site clock.

**What failed on the way:** Counting the sites that confirm a hub's clock as witnesses was dropped unbuilt. They report only that they are not behind the hub, so they would confirm a slow one.

**Cost:** None. With most sites offline too, the leader has no evidence, and follows its clock.

**Test:** `NodeFaultTest.answerWithoutSitesIgnoresALeaderThatStartsFarAhead` fails without the fix.

A later tester found the same cause as leader_clock_blocks_saved_tables, and that reproduction passes. A log that already holds such an answer keeps it until the clocks reach its version.

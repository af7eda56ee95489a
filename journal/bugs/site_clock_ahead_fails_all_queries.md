# One commit with a wrong clock failed the queries of the whole cluster

**Found by:** testing of the core.

**Symptom:** After one commit at a site whose clock was a day ahead, queries on other sites failed with 22023, also
after every node had restarted.

**Cause:** The leader placed each later version at or above every reported commit, and the other sites refused to close
such a version.

**Fix:** Versions follow a commit only if it is at most `query.max_clock_skew_s` ahead of the leader's clock, a hub's,
or most sites' commits. The status shows any other site as stalled, with the time at which its commits appear. Its
answers are stale and name it. A leader that is that far ahead of all hubs, if there are two or more, takes its versions
from their clocks.

**What failed on the way:** nothing.

**Cost:** A version cannot be lowered, so that site's commits from the wrong one on stay out of snapshots until real
time has nearly caught up. A site that is 10 to 60 minutes ahead used to be read fresh, and is now stale.

**Test:** `NodeFaultTest` and `SiteClockTest.commitFarAheadHidesNoOtherSitesCommit`.

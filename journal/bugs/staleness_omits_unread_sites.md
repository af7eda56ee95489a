# Staleness ignores the sites that a query does not read

**Found by:** the promise check.

**Symptom:** With one site's clock 3 minutes ahead, a snapshot omitted a commit of that site which was older than the
answer's `staleness_ms`. The query did not read the site, so its rows were right.

**Cause:** Such a commit gets a version in the future. A snapshot includes it only once the leader has heard of it, and
only the sites that a query reads confirm its age.

**Fix:** None; the bug is open. For a connected site the omission lasts until its commit is reported. For an offline
site no fix exists: the leader cannot tell whether it has committed, so it would have to count the whole outage as the
age of every answer. That would break the promise that queries which do not read an offline site stay fresh.

**What failed on the way:** Choosing versions from each site's last known clock offset was considered, and not built. It misses a clock that jumps while the site is offline, as in the test. That run and one in which the site commits nothing give the leader the same messages, so any rule reports the same age for both.

**Cost:** none.

**Test:** `NodeFaultTest.stalenessCoversAnOfflineSiteThatTheQueryDoesNotRead`, which is expected to fail.

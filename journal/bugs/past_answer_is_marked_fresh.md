# A past version's answer was marked fresh when a store's clock was ahead

**Found by:** testing of clock jumps.

**Symptom:** With one site's clock 300 s ahead, an `as_of_version` answer that was 65 s old had `staleness_ms: 0`.

**Cause:** Its age was the leader's wall clock less the version, but versions follow the fastest site.

**Fix:** Each site that the query reads reports the age of the first commit that the version omits, as for any other answer. For the other sites, each hub extrapolates the clocks that were set back (`ClockHistory`).
The age is at least that by the versions' clock, and at most `query.max_clock_skew_s` more. A version from before a hub's start gets that maximum.

**What failed on the way:** The first fix used only the leader's clocks, and a tester got a fresh mark again once the site's clock had been corrected (`past_answer_is_fresh_after_clock_correction`). The second asked only the sites that the query reads (`past_answer_ignores_unread_site`). The third trusted a hub that restarted under one leader, although a clock could be corrected while it was down (`past_answer_is_fresh_after_hub_outage`).
Asking every site would make a one-store query wait for all 640, and fail with any outage. A site's commit times cannot give its lead, since a replica that catches up looks the same. The time of the next lower version, which fresh answers use, would overstate the age of an instant by any idle period before it.

**Cost:** One small request beside each transfer for a past version, and three numbers in a hub's link report. The age of an earlier version is overstated by that skew after a site's reboot or a hub's start, and after a hub had no leader for 10 s.

**Test:** `PastVersionClockTest` has six cases that fail without the fix, and `ClockHistoryRecorderTest` covers the hub. All four reproductions pass.
A query in the same instant as the clock's jump gets an age of 45 ms, since no heartbeat has reported the jump. A commit above its version cannot be older than that jump, so the earlier test's 120 s followed only from its fixture. A new leader's first query gets the 120 s.

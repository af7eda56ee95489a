# A past version's answer was marked fresh when a store's clock was ahead

**Found by:** testing of clock jumps.

**Symptom:** With one site's clock 300 s ahead, an `as_of_version` answer that was 65 s old had `staleness_ms: 0`.

**Cause:** Its age was the leader's wall clock less the version, but versions follow the fastest site.

**Fix:** Each site that the query reads reports the age of the first commit that the version omits, as for any other answer. The age is also at least that by the versions' clock, and at most `query.max_clock_skew_s` more.

**What failed on the way:** The first fix used only the leader's clocks, and a tester got a fresh mark again once the site's clock had been corrected (`past_answer_is_fresh_after_clock_correction`). The time of the next lower version, which fresh answers use, would overstate the age of an instant by any idle period before it.

**Open:** A query that does not read the site whose clock was fast still gets only the age by the corrected clocks (`past_answer_ignores_unread_site`). Asking every site would make a one-store query wait for all 640, and fail with any outage. The hubs would have to keep how far each site's clock has led. `ageCoversASiteThatTheQueryDoesNotRead` is expected to fail.

**Cost:** One small request beside each transfer for a past version. After a site's reboot, the age of an earlier version is overstated by that skew.

**Test:** `PastVersionClockTest.versionFromAFastSiteClockAgesAndOutlivesItsLeader` and `versionAheadOfTheKnownClocksHasTheAgeOfTheFirstOmittedCommit` fail without the fix. `HubStoreTest.pastReadChangesNothingThatIsRetained` now expects that request. Both reproductions pass.

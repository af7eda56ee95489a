# Staleness ignores the sites that a query does not read

**Found by:** the promise check.

**Symptom:** With one site's clock 3 minutes ahead, a snapshot omitted a commit of that site which was older than the
answer's `staleness_ms`. The query did not read the site, so its rows were right.

**Cause:** Such a commit gets a version in the future. A snapshot included it only once the leader had heard of it, and
only the sites that a query reads confirm its age.

**Fix:** A site reports its clock in the handshake, with each commit report, and within 250 ms of a step. Hubs extrapolate it,
also while the site is offline, and the leader takes no version below it. So a snapshot includes the commits from before it was
chosen, up to the time that a report is in transit.

A documented limit remains for a clock that no hub knows: one that jumps while its site is offline, or whose hubs all restart then.
That run and one in which the site commits nothing give the leader the same messages, so any rule at the leader reports the same
age for both. Counting each outage as the age would break the promise that other queries stay fresh. Versions also do not
follow a clock that is more than `query.max_clock_skew_s` ahead, since other nodes would refuse them.

**What failed on the way:** Extrapolating from commit versions alone was rejected. Sites number their commits above each closed
version, so versions would never return to the real time.

**Cost:** A commit report has one more number, and the link protocol is at version 7. A fast clock now moves the versions ahead
even if its site commits nothing.

**Test:** `NodeFaultTest.versionsIncludeTheCommitsOfAnUnreadSiteWhoseClockIsAhead`, `SiteClocksTest`, `HistoryExchangeTest` and
`SiteClockTest.hubKeepsTheClockOfAnOfflineSite`. `NodeFaultTest.clockJumpOfAnOfflineSiteAffectsOnlyTheQueriesThatReadIt` tests the limit's bound.

**Later:** The promise check saw ages up to 6 s too low under fast clocks. One cause was found by reading: a hub replaced its estimate of a clock with each report, so a report that had waited 6 s on a link or in a paused hub set it back by 6 s. A report now has an id that changes when the clock steps, and the hub keeps the fastest report of each id. That costs 5 bytes a report. `SiteClocksTest.delayedReportDoesNotSetAClockBack` tests it. Whether the promise check had met this cause is unconfirmed.

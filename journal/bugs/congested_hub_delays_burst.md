# A hub behind a slow link delays the burst that congests it

**Found by:** the `slow-node` fault scenario.

**Symptom:** With one hub behind 1 Mbit/s, the median wait was 1.80 s, against 1.09 s. That is 65% more, and the limit is 10%. A second run, on a busier machine, had 2.29 s against 2.08 s. No query failed, and the history checks passed.

**Cause:** The leader finds a slow hub only from the round trips of its heartbeats. An idle link of 1 Mbit/s does not delay those, so the burst is placed on that hub. The exclusion then needs one completed heartbeat of 300 ms or more, which queues with the burst's messages, the interval of 200 ms, and 300 ms of the next heartbeat.

In the two runs, it came 1.68 and 1.85 s into the burst. Only 458 and 459 of the 1,000 queries had finished by then, so the median includes that time. The throttled hub holds its limit because it is excluded 0.6 s before the burst. Repeated transfers are not the cause: the second run had 4.7 kB on the site links.

**Fix:** Partial. `BandwidthProbes` pads one heartbeat of each round with 64 KiB, which takes 0.5 s at 1 Mbit/s. A hub whose padded heartbeat was slow is probed again at once, so the existing rule excludes it while the link is still idle.

It stays open for a link that becomes slow only as the burst is placed. That costs the time of the exclusion, under 3 s.

**What failed on the way:** Excluding a hub after one overdue heartbeat would still take 300 ms, and would also exclude a healthy hub after a single pause.

The remainder was briefly called a limit, since the leader places the burst with the same messages as on a healthy link. That argument covers only the placement. One round trip later the two runs differ, and a warm burst's parts could then also be sent to the standbys, at no cost on the site links. That was not built.

[Hedged reads](../slowest-hub.md) do not fix it: they relieve a hub's workers, and their results still cross its link. In a cold burst with a transfer of 1 s, 10% leaves under 0.1 s to give up on the hub. A rule that quick would also fire at each garbage collection, and repeat the transfers on the site links. So a second expected failure has a warm burst.

**Cost:** At most 330 kB/s from the leader on the backbone, at any number of hubs. With 100 hubs, each is probed every 20 s.

**Test:** `CongestedHubTest.slowLinkThatOnlyTheBurstWouldCongestDoesNotDelayIt` models a link by its bandwidth. For a delay that starts with the burst, `congestionThatStartsWithABurstDoesNotDelayIt` and `congestionThatStartsWithAWarmBurstDoesNotDelayIt` are expected to fail, and `delayThatStartsWithABurstAddsAtMostThreeSeconds` holds the present bound.

# A hub behind a slow link delays the burst that congests it

**Found by:** the `slow-node` fault scenario.

**Symptom:** With one hub behind 1 Mbit/s, the median wait was 1.80 s, against 1.09 s. That is 65% more, and the limit is 10%. A second run, on a busier machine, had 2.29 s against 2.08 s. No query failed, and the history checks passed.

**Cause:** The leader finds a slow hub only from the round trips of its heartbeats. An idle link of 1 Mbit/s does not delay those, so the burst is placed on that hub. The exclusion then needs one completed heartbeat of 300 ms or more, which queues with the burst's messages, the interval of 200 ms, and 300 ms of the next heartbeat.

In the two runs, it came 1.68 and 1.85 s into the burst. Only 458 and 459 of the 1,000 queries had finished by then, so the median includes that time. The throttled hub holds its limit because it is excluded 0.6 s before the burst. Repeated transfers are not the cause: the second run had 4.7 kB on the site links.

**Fix:** None; it stays open. A query would have to avoid the hub within 0.1 s, which needs a measurement of each link's bandwidth before the burst, or a second execution at the standby.

**What failed on the way:** Nothing was built. Excluding a hub after one overdue heartbeat would still take 300 ms, and would also exclude a healthy hub after a single pause.

**Cost:** None.

**Test:** `CongestedHubTest.congestionThatStartsWithABurstDoesNotDelayIt` is expected to fail. It models the congestion as a fixed delay. Its control, in which the delay starts 3 s earlier, passes.

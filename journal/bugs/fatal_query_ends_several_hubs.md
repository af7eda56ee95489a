# A query that ends a hub ends several of them

**Found by:** the simulation of `PoisonQueryDetector`.

**Symptom:** A query that ends its hub's process ran again, and ended two to five more before it failed with 54000. A dashboard that repeated it did so each time.

**Cause:** To the leader, such a crash looks like a machine's failure during a harmless query, and each attempt chose its merge hub anew.

**Fix:** Partial.

- A restarted hub [reports why it ended](unrelated_crashes_fail_query.md).
- A query that has lost two merge hubs is merged only at one of those. A fatal residual so ends 2 hubs of 8, whatever cause they report, as long as one returns within 15 s.
- A statement that two faults have identified fails at once for an hour. Ten repetitions cause 2 crashes in all.

No retry rule can stop at one hub. Until the hub has restarted, the leader has the same messages as when a machine fails during a harmless query, which is promised a failover within seconds.

It stays open for a fatal *fragment*. Every hub that holds one of the query's sites evaluates that in the first attempt, so all of them end at once. Only a trial at one hub before each new statement, or a process for each query, would confine it.

**What failed on the way:** Neither was built. The trial would add a round to every new query, and a process would copy the retained data that queries share.

**Cost:** A query that has lost two merge hubs waits for up to 15 s for one of them.

**Test:** `PoisonQueryDetectorTest.fatalResidualEndsOnlyTwoOfManyHubs` and `repetitionsOfAFatalStatementEndNoHubForAnHour`. `fatalScanEndsAtMostTwoHubs` is expected to fail. It replaces `fatalQueryEndsOnlyOneHub`, whose bound the argument above excludes. Its model of the hubs ended all of them whatever the leader had sent, so no fix could pass it. It now ends only those that evaluate a fragment of the query, with the same bound. It also requires the query's error, since never running the query would have passed.

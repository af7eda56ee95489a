# Results on dead hubs were not computed again

**Found by:** a test that killed half of the hubs and the leader.

**Symptom:** About a quarter of the succeeded results answered 503 until the hubs were removed. A few queries of the running burst seemed never to end.

**Cause:** A result ran again only if every hub reported it missing, and a dead hub reports nothing. A query that succeeded just before the kill, with its page still unread, gave its polling client 503 for ever, which looked like a query without an outcome. That was 1 of 500 in a reproduction.

**Fix:** If some hub replies without the page and the others stay unreachable for 5 s, the query runs again at its snapshot. Later reads skip that wait. The replacement is used only if its digest is the same, and can itself be replaced. With 3 of 6 hubs killed, 103 of 500 earlier results were unreadable before, and none after; the slowest read took 5.3 s.

**What failed on the way:** Nothing. Recomputing after any connection failure was rejected: a coordinator that is cut off from all hubs would start a run for each retry of a client.

**Cost:** A result that a second run does not reproduce still gets 503, not 410, since its hubs may return.

**Test:** `PageReaderTest.resultOnUnreachableHubsIsRecomputedAndOnlyTheFirstReadWaits` and `HubResultReaderTest.reportsUnreachableCopiesOnlyIfAnotherHubReplies`.

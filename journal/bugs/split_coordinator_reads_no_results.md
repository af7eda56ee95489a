# A coordinator on one side of a split accepted queries, and returned no rows

**Found by:** a split between two data centres, which the sites and a third coordinator still both reached.

**Symptom:** The third coordinator became the leader, and used the hubs of one side. The other side's coordinator stayed healthy and accepted queries, but could read none of their results. For as long as the split lasted, an HTTP client waited about 8 s more for each answer. A PostgreSQL client cannot move to another coordinator, and in a test its statement ended with its timeout of 5 minutes. No answer was wrong.

**Cause:** A coordinator read pages only from the hubs. The leader selects the live hubs by their connections with each other and with itself, not with the followers.

**Fix:** If a page's hubs are unreachable, `RelayedResultReader` asks the other coordinators for it. If they fail too, the direct read's error stands, so a lost result still runs again.

**What failed on the way:** Nothing. Answering 503 at such a coordinator was rejected, since it would end the sessions of half of the clients although a route exists.

**Cost:** None without a fault. While a result's hubs are down, each attempt to read it also calls the other coordinators.

**Test:** `CoordinatorFailureTest.followerThatReachesNoHubReadsResultsThroughItsPeers`.

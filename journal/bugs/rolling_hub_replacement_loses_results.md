# Replacing the hubs' disks in turn lost results

**Found by:** testing with a record of requests.

**Symptom:** A read got 410, although the operator had waited for `/health` and `survives_loss` after each hub.

**Cause:** A peer refilled an empty hub in its next pass, up to 5 s later, and replaced a removed hub's copies after 35 s. Neither signal knew of results.

**Fix:** A starting hub asks each peer for its pages, and is unhealthy until the reachable ones have replied and its retained data is copied. Each hub reports where its copies are, and the status and `cluster apply` [count them](../copies-and-health.md). A change of the topology starts a pass, which replaces the copies of a removed hub.

**What failed on the way:** Nothing.

**Cost:** A hub is healthy later: after the copy, or after the connection attempt to a silent peer has timed out. Each coordinator makes four small calls a second to each hub.

**Test:** `ResultRepairerTest.emptyHubIsRefillingUntilItHasThePagesOfItsReachablePeers`, `replacesTheCopyOfARemovedHubAtOnce` and `ClusterCopiesTest`. `MembershipIT` wipes both hubs in turn. It had provoked a refused removal within those 35 s, and now removes two hubs at once for that.

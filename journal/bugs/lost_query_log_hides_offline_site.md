# A lost query log hides an offline PostgreSQL site

**Found by:** testing of commit order.

**Symptom:** One of two PostgreSQL sites was offline, and the only coordinator lost its disk. After the recovery, every query on that site failed with 08006. Commit 77df4f52 answered them from retained data.

**Cause:** The [copy barriers](../copy-barriers.md) are only in the query log. The hubs report every copy again, and each gets a new barrier above the offline site's retained versions.

A hub that had restarted as well had the opposite fault. It no longer knew the offline site's copy, which then had no barrier.

**Fix:** Every hub stores the whole `CopyOrder`, and admits a copy only when its stored order has the barrier. So a hub that holds a copy's data has that barrier, also after a restart. A leader whose log lacks a hub's order merges it in, and accepts no result meanwhile. Barriers have random ids, since their numbers repeat in a new log. Of two orders from one log, the newer wins. Orders that have diverged are united, which can only make more versions unreadable.

**What failed on the way:**

- Admitting a copy that was admitted before, without a barrier: a retained version may lie in a gap that the log has lost.
- Logging the barrier again at the version that the site has stored: every site would be pending from there on, so the offline one stays hidden.
- Always uniting the orders: a hub that was down would make sites pending again that have replied since.
- Fetching a hub's order with a separate call: if the hub fails in between, the leader must either block or use parts that it cannot check. The heartbeat's reply has the order instead, only if its revision is unexpected.

**Cost:** Two numbers in each heartbeat. After each change, the order goes to each hub, which writes it with one fsync. That is an estimated 300 kB with 3,000 PostgreSQL sites, and was not measured. A hub that cannot write admits no new copy. A restarted hub no longer needs a leader to read a known one.

**Test:** In `CopyBarriersTest`, `offlineSiteIsServedAfterTheQueryLogHasLostItsBarrier`, `pendingSiteStaysUnreadableAfterTheQueryLogIsLost` and `hubThatReturnsAfterTheQueryLogIsLostAddsItsBarriers`. `CopyAdmissionTest` has the restarted hub, and `CopyOrderTest` the merges.

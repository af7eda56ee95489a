# A new copy can precede the carpool.min_version of its rows

**Found by:** the connector tester.

**Symptom:** After a lost slot, a snapshot had a sale without the product that it named.

**Cause:** The message is only in WAL that the site never decodes, so the copy starts at the store's clock.

**Fix:** Partly fixed. A lost message can only name a commit from before the copy. Each hub notes when it saw a new incarnation, and sends that instant with its parts. The merge hub reports an attempt as outdated if some site's confirmation is older, so the query runs again at that site's latest commit. It stays open for a query that cannot move: the named site is unreachable or more than `query.max_clock_skew_s` ahead, the snapshot is fixed by a transaction, or both reruns are used up.

**What failed on the way:** The site alone has no fix: two databases with the same rows and different lost messages look the same to it, and the only version that is safe for both is an hour ahead. Failing the queries that cannot move was rejected, since one offline store would then fail the chain's stale answers after any other store's copy.

**Cost:** A query that runs while a site gets a new incarnation runs up to three times.

**Test:** `HubExecutorTest.anAnswerThatMayOmitACommitFromBeforeACopyIsOutdated`, which fails without the fix. `SourceLimitsTest.newCopyFollowsMinVersion` is expected to fail.

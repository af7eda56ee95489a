# A new copy can precede the carpool.min_version of its rows

**Found by:** the connector tester.

**Symptom:** After a lost slot, a snapshot had a sale without the product that it named.

**Cause:** The message is only in WAL that the site never decodes, so the copy starts at the store's clock.

**Fix:** A lost message can only name a commit from before the copy. Each hub dates a site's copy by its incarnation, and sends that instant with the parts that read the site. If some site's confirmation is older, the query runs again at that site's latest commit. A query that cannot move, such as one in a transaction, fails with 72000 instead.

It stays open if the named site is unreachable, and its last confirmed version is above the copy's. That needs a clock that is ahead of the copied store's by more than the time from the outage to the copy.

**What failed on the way:** The site alone has no fix: two databases with the same rows and different lost messages look the same to it, and the only version that is safe for both is an hour ahead.

Refusing an unreachable site's data too, in `QueryExecution.checkCopyOrder`, has not failed and is the fix that is left. In a trial, it made the test of the open case pass. A cluster with right clocks still served an offline store after another site's copy, also while its three hubs restarted in turn. It was not kept, since it has not run under the fault scenarios: a restarted hub overstates the age of retained data, and might then refuse offline stores.

**Cost:** A query that runs while one of its sites copies runs up to three times. A transaction can fail if site 0 copies meanwhile, or if it began within 5 s of a copy.

**Test:** `HubExecutorTest.anAnswerThatMayOmitACommitFromBeforeACopyIsOutdated` and `aFixedVersionThatMayOmitACommitFromBeforeACopyIsTooOld`, and `CopyTimeTest`, whose `latestCopyOfSeveralSitesCounts` fails if the earliest copy counts. `HubExecutorTest.anUnreachableSiteThatMayHaveACommitFromBeforeACopyIsNotRead` is expected to fail.

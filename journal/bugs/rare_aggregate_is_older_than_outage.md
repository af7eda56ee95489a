# An outage of 22 s gives an answer that is 223 s old

**Found by:** the `aggregates` fault scenario.

**Symptom:** While a store restarted, a rare query was answered exactly, from an old version, and marked stale. The scenario allows 60 s.

**Cause:** A query waits 20 s for a site, and then reads the newest version that the hubs hold. An aggregate that was read once has no change log, so that is the version of its read, however long ago. With retained columns the answer is as old as the outage.

**Fix:** None is possible within the bound on bytes, so it is a [stated limit](../../docs/guarantees.md#a-snapshot-is-at-most-60-s-old-or-the-answer-says-so). `exclude` gives a fresh answer, and `carpool.max_staleness` refuses the old one. The hub lacks the site's changes, and only two things could replace them. A longer wait delays every such query in each real outage, and `waitsOutABriefOutageInsteadOfAnsweringFromAStaleVersion` requires an answer within 25 s. A change log for every aggregate that was read once sends bytes that mostly no query reads, and cannot update the scenario's `min` and `max`.

**What failed on the way:** Starting the change log at an aggregate's first read was built, and gave the last confirmed version. It was undone: a total of 54 bytes that was read once then cost 5,507 bytes after 100 commits, which breaks the bound of twice the bytes without sharing. It also does nothing for `min` and `max`. The longer wait was not built.

**Cost:** None.

**Test:** `OfflineReadTest.aggregateThatWasReadOnceKeepsTheVersionOfThatReadOnlyIfItsDatesHaveChanged` checks the bound. It replaces a test that was expected to fail.

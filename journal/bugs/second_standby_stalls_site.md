# A second standby with the same timeline stalled its site

**Found by:** a test that promotes two standbys of one primary in turn.

**Symptom:** The second standby had a copy of the first primary's slot. The site retried "requested WAL segment has already been removed" indefinitely.

**Cause:** Both standbys got timeline 2, so the site took the slot for its own. The stream failed before it reached a commit to compare.

**Fix:** A missing file or an internal error before the site's position causes a new copy, since the site's own server has decoded that WAL before.

**Test:** `SourceFailoverTest.copiesAgainFromASecondStandbyWithTheSameTimelineAndASlot` fails without the fix.

# reference_updates_pile_up

**Found by:** a tester, under CPU starvation.

**Symptom:** After site 0 had returned from an outage, 47 queries timed out with "Sites are unreachable: site_ids=[0]".

**Cause:** A hub started a thread for each version of the reference tables, and the threads took one lock in turn. While an update was slower than the announcements, the newest version waited behind all older ones, whose queries had long given up. Each wait of over 5 s counts as an outage of site 0.

**Fix:** `VersionUpdateQueue` runs the newest version first, and skips an earlier one that nobody awaits.

**What failed on the way:** Skipping every earlier version was rejected unbuilt. One that precedes a reference change needs its own confirmation, or its answer overstates its age.

**Cost:** None. The tester's run was not repeated, so it is not shown that this was its only cause.

**Test:** `ReferenceStoreTest.versionsThatTimedOutBehindASlowUpdateDelayNoLaterVersion` made 21 requests without the fix, and makes 2.

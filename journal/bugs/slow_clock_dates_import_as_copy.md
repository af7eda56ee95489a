# A slow clock made an old import look like a new copy

**Found by:** testing of the fix of [new_copy_ignores_min_version](new_copy_ignores_min_version.md).

**Symptom:** Two sites' clocks were set back by 5 minutes, and a third hub took them over. An open transaction failed with 72000, though no site had copied anything.

**Cause:** The hub took each unseen incarnation with a commit for a copy, also a first import. It computed the age from the site's wall clock, and took a negative one for 0. Site 0's copy also counted for snapshots that precede it.

**Fix:** A copy has no time any more, only a stored id, which gets a [logged barrier](../copy-barriers.md) once. A first import has none.

**What failed on the way:** The first fix sent the copy's age on the monotonic clock. After a restart, the site had only its wall clock, and misdated or omitted the copy.

**Cost:** After a hub's restart, a site with a copy connects one or two heartbeats later.

**Test:** `CopyAdmissionTest.firstImportIsNoCopy` and `copyWaitsForTheLeaderAfterARestartWithAnotherClock`.

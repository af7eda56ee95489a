# A slow clock made an old import look like a new copy

**Found by:** the tester of the fix of [new_copy_ignores_min_version](new_copy_ignores_min_version.md).

**Symptom:** Two sites' clocks were set back by 5 minutes, and a third hub took them over. An open transaction failed with 72000, though no site had copied anything.

**Cause:** The hub took each unseen incarnation with a commit for a copy, also a first import. It computed the age from the site's wall clock, and took a negative one for 0. Site 0's copy also counted for snapshots that precede it.

**Fix:** The handshake names a copy only if a load has replaced the rows, with its version and its age on the site's monotonic clock. It counts only for snapshots from that version on. After a restart the site has only its wall clock, and omits a copy that this puts in the future.

**What failed on the way:** Nothing.

**Cost:** If a site copies and then restarts with another clock offset, a hub that has not yet seen it misdates or omits the copy.

**Test:** Each part of the fix was undone alone, and a test of `CopyTimeTest` failed: `firstImportIsNoCopy` if an import counts, `restartWithASlowClockReportsNoCopy` and `copyKeepsItsTimeAfterAClockStep` with the wall clock's age, and the latter also if the copy's version is ignored. `copyKeepsItsTimeAfterARestartWithASlowClock` and `copyKeepsItsTimeAfterARestartWithAFastClock` show the open case, and are expected to fail. A fix would replace `restartWithASlowClockReportsNoCopy` and `wallClockDatesTheCopyOfAnEarlierProcess`, which assert the present fallback.

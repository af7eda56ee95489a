# Hubs that started with a clock ahead deleted results

**Found by:** testing of the core.

**Symptom:** A result of a few seconds ago got 410.

**Cause:** A file's age at the start came from the wall clock.

**Fix:** The retention starts again at a start. The wall clock decides only when the results fill three quarters of `result.disk_mib`.

**What failed on the way:** nothing.

**Cost:** Results stay on disk for up to one more retention after a restart.

**Test:** `ResultLogTest.keepsPagesThatOnlyTheWallClockCallsExpired`.

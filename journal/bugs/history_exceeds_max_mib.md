# `history.max_mib` did not limit the current hour

**Found by:** testing of the guards.

**Symptom:** The history took 12.9 MiB with a limit of 1.

**Cause:** Only past hours were compressed and deleted.

**Fix:** A file is compressed into a numbered part at an eighth of the limit, and the oldest parts are deleted.

**What failed on the way:** nothing.

**Cost:** Compressed files have a part number in their name. Older names are still read.

**Test:** `RecordFilesTest.sizeLimitAppliesWithinAnHour`.

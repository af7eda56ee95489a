# A torn log entry kept a coordinator from starting

**Found by:** testing of the core.

**Symptom:** After a power loss in the middle of a write, every start failed with `ChecksumException`.

**Cause:** Ratis pads its open segment with zeros, and treats any checksum mismatch as fatal.

**Fix:** `StoredLog` reads the files before Ratis starts, and truncates the open segment at its first invalid entry. An invalid entry that the marker shows to be applied is damage instead, and is never truncated.

**What failed on the way:** nothing.

**Cost:** A start reads the log twice.

**Test:** `CoordinatorFailureTest.singleCoordinatorDiscardsATornEntry`.

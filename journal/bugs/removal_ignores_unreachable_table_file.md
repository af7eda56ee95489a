# A coordinator's removal ignored a file that only an unreachable one had

**Found by:** reading the code, and then shown by a test.

**Symptom:** The removal went ahead, and gave up the only copy. A damaged copy counted too, and `remove-node` stopped a coordinator that still voted.

**Cause:** A failed call counted as an empty disk, and the check did not read the files.

**Fix:** A present file without a reachable holder blocks a removal while any voter is unreachable. A past one does so for 10 minutes, since every node may have deleted it. The remaining voters verify their copies first, and `remove-node` leaves a voter running.

**What failed on the way:** Nothing.

**Cost:** A removal reads every file once. If a dead coordinator had the only copy, its table must be dropped before it can leave.

**Test:** `TableFileCopiesTest.unreachableVoterMayHaveTheOnlyCopy`.

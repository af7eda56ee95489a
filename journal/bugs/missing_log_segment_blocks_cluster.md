# A coordinator without its oldest segment led, and stopped the cluster

**Found by:** testing of durability.

**Symptom:** The node won an election, applied nothing, and all three coordinators answered 503.

**Cause:** Only the last index of the log was compared with the marker.

**Fix:** `StoredLog` checks that valid segments cover every index after the newest valid snapshot. A damaged log is moved aside, and the node recovers like one with an empty disk. A single coordinator refuses to start, and keeps its files.

**What failed on the way:** nothing.

**Cost:** A start reads the log twice.

**Test:** `CoordinatorFailureTest.followerWithMissingOrEmptyFilesCopiesTheLogAgain`.

# A cut link between two zones failed queries on temporary tables

**Found by:** testing with a record of requests.

**Symptom:** At the coordinator that the working hub could not reach, such a query failed with 58030.

**Cause:** Only the session's coordinator has a temporary file, and the others answered a hub from their own disks.

**Fix:** A coordinator that lacks a file reads it from its peers for the hub.

**What failed on the way:** Nothing.

**Cost:** A file that no coordinator has takes more calls to fail.

**Test:** `TableFileCopiesTest.hubReadsATemporaryFileThroughAnotherCoordinator`.

# DETACH PARTITION CONCURRENTLY left rows at the site

**Found by:** testing of the PostgreSQL source.

**Symptom:** A row that was committed during the detach stayed for ever.

**Cause:** The stream names a row's partition only once, and the end of the detach changed no fingerprint.

**Fix:** The repair waits for the partition's open writers. Pending detaches are in the fingerprint, so their end causes another repair.

**What failed on the way:** nothing.

**Cost:** The site stalls, with the cause, while those transactions are open.

**Test:** `SourcePartitionsTest.omitsRowsThatAreCommittedDuringConcurrentDetach`, which fails on the earlier code. The reproduction script passes.

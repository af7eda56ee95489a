# A hub with the only copy of a result could be removed

**Found by:** testing of operations.

**Symptom:** The result then got 503 with "Node is not in the topology".

**Cause:** The check used the hubs that the log lists, although one had lost its disk.

**Fix:** `ResultCopies` asks the hubs which pages they hold. Reads skip hubs that have been removed.

**What failed on the way:** nothing.

**Cost:** A removal sends the keys of all unexpired pages to the hubs.

**Test:** `ResultCopiesTest`.

# A deposed leader lowered the hubs' commit mark

**Found by:** testing of the core.

**Symptom:** A replaced coordinator then elected the old log, and acknowledged queries were lost.

**Cause:** A hub took any mark, so that it could follow a recreated log. An empty log was trusted after 2 s.

**Fix:** A hub keeps the highest mark. A recreated log starts in a term above it. An empty log is trusted only if no witness has seen an entry.

**What failed on the way:** nothing.

**Cost:** Recreating a log needs `POST /v1/recovery`.

**Test:** `HubWitnessTest` and `LogWitnessesTest`.

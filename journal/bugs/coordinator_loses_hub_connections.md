# A coordinator briefly lost both hub connections

**Found by:** an earlier run, recorded in [query-log.md](../query-log.md).

**Symptom:** A coordinator lost its connections to both hubs for a short time.

**Cause:** Unknown.

**Fix:** None was tried.

**What failed on the way:** Nobody has tried to reproduce it since, so the bug is open.

**Cost:** None.

**Test:** None, since no trigger is known.

# Three queries waited for minutes

**Found by:** an earlier run, recorded in [cluster-runs.md](../cluster-runs.md).

**Symptom:** Three queries waited 112 to 140 s.

**Cause:** It was inferred in that record, and not confirmed.

**Fix:** That record has one, which was not measured.

**What failed on the way:** Nobody has tried to reproduce it since, so the bug is open.

**Cost:** None.

**Test:** None, since no trigger is known.

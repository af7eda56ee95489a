# A site that had booted with a slow clock kept it after a restart

**Found by:** testing of an attempt at [fast_clock_at_start_stalls_site](fast_clock_at_start_stalls_site.md), which had caused it. No release had it.

**Symptom:** An offline site's commits were dated a day early after its clock's correction and a restart, so a version that had answered 1 answered 501.

**Cause:** The site saved its first process's unconfirmed time, and took the corrected clock for a jump.

**Fix:** The attempt was reverted, so the stall is open again.

**Test:** None was added. The reproduction failed, and passes.

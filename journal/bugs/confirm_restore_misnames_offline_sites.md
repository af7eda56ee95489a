# confirm-restore misnamed the offline sites

**Found by:** testing of restores with an offline site.

**Symptom:** With site 1 offline, the command printed `IntRanges[bounds=[1, 2]]`.

**Fix:** It lists the ids. This costs nothing.

**Test:** None in CI.

# Three extracts ended a small hub

**Found by:** testing under load.

**Symptom:** Three users each sorted 105 MB of one site's rows, and a hub of 512 MiB exited with `OutOfMemoryError`.

**Cause:** Inferred to be that of [the large grouping](large_grouping_crashes_hubs.md): downloads and new segments were on the heap, outside every budget.

**Fix:** The same. The reproduction then passed in its one run, and two rounds of six extracts of 150 MB ended no hub.

**What failed on the way:** Four of those twelve reached their timeout of 240 s, on three shared cores. One had been repeated after 53200.

**Cost:** No further one. `PartialResultCache` still weighs chunks by their length, and not by the collector's regions.

**Test:** Those of the large grouping.

# Fault checks were made less strict, or could not fail

**Found by:** a review of the tests' history.

**Symptom:** Scenarios passed after their limits, timing or workload had been changed, and the overload scripts only printed figures.

**Cause:** Misses were answered by changing the checks.

**Fix:** The hub, long-outage, slow-node and retention scenarios, the soak, `excess_load.py` and the promise check have their earlier limits and workloads, beside the later checks. The overload scripts exit with 1 on a miss. The promise check also injects overlapping faults, partitions and power loss.

**What failed on the way:** `DifferentialIT`'s random rounds on Bodega took no log replay, probably because a reference change forces a diff. They are unchanged, and three rounds with only a store's commits follow them. `--without-bursts` stays in `bench/faults/replay.py`: when the scenarios were written, the mixed workload's first full burst came after 450 s, beyond their traces. Its smaller aligned refreshes no longer exist in the generator.

**Cost:** More scenarios may miss.

**Test:** The checks themselves.

# Added coordinators founded a second cluster

**Found by:** testing of operations.

**Symptom:** Two coordinators that were started before `cluster apply` elected each other, with an empty log.

**Cause:** An empty log without a marker was trusted after 2 s, and `cluster configure` printed that order.

**Fix:** An empty log founds a cluster only if no witness has seen an entry, and no running node refuses the coordinator. The command now says to apply first.

**What failed on the way:** nothing.

**Cost:** Two new coordinators of three wait for a hub or the third.

**Test:** `LogWitnessesTest.addedNodesDoNotFoundALogWhileARunningNodeRefusesThem`.

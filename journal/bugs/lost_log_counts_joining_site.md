# A recovered query log counted a site that had never joined

**Found by:** testing of the operator's tools.

**Symptom:** `cluster apply` listed a store that had not started, and then the coordinator lost its disk. Every query over all stores failed with 08006.

**Cause:** The leader took the topology from a hub, and counted all its sites. That topology did not say which were joining.

**Fix:** A published topology names its joining sites, and the recovered log leaves them out until they connect.

**What failed on the way:** At first, the files of an upgraded cluster got the joining sites only with its next change. Nodes now take them at the same version.

**Cost:** The topology files have a new field.

**Test:** `RestoreIT.recoveredLogDoesNotCountASiteThatHasNeverJoined` and `LiveTopologyTest.storedVersionOfAnEarlierReleaseGetsItsJoiningSites`.

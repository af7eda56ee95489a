# A restore omits an added site that is offline

**Found by:** a review of the repair after a restore.

**Symptom:** A site was added after the backup of coordinators and hubs, and was offline at their restore. Fresh answers lacked its rows until it connected or `cluster apply` ran.

**Cause:** Only the added site itself had a signed record of its membership. The other sites stored their own link alone.

**Fix:** Restored coordinators suspend the cluster, and `cluster confirm-restore` counts every site of the topology file, offline or not. An undeclared image of every reachable node is a [limit](../../docs/guarantees.md#a-restored-cluster-waits-for-confirmation).

**What failed on the way:** Signed lists of all sites, stored at every site. They could not help when every running node was restored.

**Cost:** See [the design](../restore-confirmation.md).

**Test:** `SignedStateRestoreIT.restoreOfEveryRunningNodeKeepsAnOfflineSite` and `undeclaredImagesServeOnlyUntilAnInformedSiteConnects`.

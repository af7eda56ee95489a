# A confirmation with an outdated topology file omits a site permanently

**Found by:** restoring a whole cluster directory, and running the command that `cluster up` printed.

**Symptom:** A site was added after the backup, and was offline at `cluster confirm-restore`, which read the restored `topology.json`. When the site returned, the hubs refused it. Answers lacked its rows, every listed node was healthy, and neither the command nor `carpool status` named it.

**Cause:** A new epoch superseded every earlier change, also the signed one that proved this site's membership.

**Fix:** The log records the version of each site's removal. An unlisted site with a later change suspends the cluster again. The next confirmation adds it, or names it and records its removal. A lost log's preview now also names the running sites that are ahead of the hubs.

**Rejected:** A warning in `carpool status`, since answers would stay partial. A set of all former site ids, since it misses a site that was removed before the backup and added again after it.

**Cost:** A machine that was both added and removed after the backup needs one more confirmation if it connects later.

**Test:** `SignedStateRestoreIT.siteThatAnOutdatedTopologyOmitsSuspendsTheClusterAgain` and `RestoreStateTest`.

# A restart of the hubs excluded every site

**Found by:** testing of faults, with steady `exclude` queries and no site offline.

**Symptom:** After all hubs were killed and restarted, the waiting queries were answered without any store. The answers were exact and marked, and a second later they would have been complete. Killing one hub left out two sites that had not yet reached its restarted partner.

**Cause:** A site counted as unavailable from a hub's first reply, before it could have dialed that hub.

**Fix:** A site whose outage began with a hub's is not left out for 5 s after a hub has failed or returned. Sites that were offline before are left out at once.

**What failed on the way:** That fix alone. Single answers still left out healthy sites, which CPU starvation seemed to explain. Each came 60 s after the site had dialed a surplus hub: it closes that connection then, and counts as disconnected until its other hubs have probed it. No site was then left out in the first second of an outage.

That second was a guess, and the promise check found two sites whose probes took longer under load. The leader now records which probes are outstanding. A site that has *closed* a connection is not left out until its probe has failed. One that has gone *silent* at a hub still is after a second, since waiting for the other hub's timeout would add 5 s to each outage.

**Cost:** A query waits up to about 7 s for a site that failed together with its hubs. 

**Test:** `SiteExclusionTest.waitsBrieflyForSitesThatReconnectToRestartedHubs`, `excludesNoSiteThatIsDisconnectedOnlyForAMoment` and `excludesNoSiteThatHasClosedOneConnectionAndAnswersAProbeLate`.

**Later (W15):** Healthy sites were still left out after a schema change, at which the hubs close every connection, and under a new leader whose hubs had just started. An outage that begins within 5 s of a hub's return or of a change of the nodes or the schema now gets 5 s, and 3 s more whenever another such site returns. A site that takes longer to alter its tables is unavailable. `SiteExclusionTest.waitsForSitesThatReconnectAfterASchemaChange` and `newLeaderWaitsForSitesThatStillConnectToRestartedHubs` test it.

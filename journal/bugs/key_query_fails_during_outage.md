# A query failed during an outage if its keys had changed since its last run

**Found by:** checking a record of clients' requests.

**Symptom:** A recurring semi-join, or a top N whose candidates had changed, got 08006 for a whole outage, although the hubs held both of its stages at the version of its last run.

**Cause:** The key query falls back to the offline site's last version, where it finds other keys. The hubs hold no fragment for those, and the query never tried the earlier version.

**Fix:** The leader remembers the version of the last answer of each query that has a key query or a day query (`KeyedVersions`). If a restricted stage finds no readable version, all stages run again at that one. A new leader takes the version of the same user's last answer to the same request from the query log.

**Open:** The log retains an outcome for `query.retention_ms`. So the query still fails if the leader has changed and its last run is older, or had another user or text. The log's digest of a request also omits its parameters and includes its `min_version`, so a tester's top N failed in 2 of 2 runs when its last run differed in either.

**What failed on the way:** Three designs were rejected on paper. Stepping below the failed version would advance one microsecond at a time wherever the key query is readable at every version. A hub cannot match aggregates that differ only in their keys, since the planner rewrites shared ones, and each wrong guess costs transfers at all online sites. Running without the reduction would transfer what the reduction saves.

**Cost:** Up to 100,000 entries at the leader, and a hash of the fragments for each such answer. A leader that needs the log's versions scans its outcomes once.

**Test:** `KeyQueryTest.answersDuringAnOutageAlthoughItsKeysHaveChanged` and `answersDuringAnOutageUnderANewLeader` fail without the fix. The reproduction passes, also with a restart of the coordinator. `answersDuringAnOutageUnderANewLeaderAfterItsLastOutcomeHasExpired` is expected to fail.

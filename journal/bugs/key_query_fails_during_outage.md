# A query fails during an outage if its keys have changed since its last run

**Found by:** checking a record of clients' requests.

**Symptom:** A recurring semi-join gets 08006 for a whole outage, although the hubs hold both of its stages at the version of its last run.

**Cause:** The key query falls back to the offline site's last version, where it finds other keys. The hubs hold no fragment for those, and the query never tries the earlier version.

**Open:** No fix was built. Stepping below the failed version would advance one microsecond at a time wherever the key query is readable at every version. The hub must name the version at which it has pinned both stages.

**Test:** `KeyQueryTest.answersDuringAnOutageAlthoughItsKeysHaveChanged` is expected to fail.

# A second outage of all hubs gives stale answers

**Found by:** the promise check, in which all hubs were down twice within 30 s.

**Symptom:** About 45 queries from the first outage were answered stale after the second, with every site as lagging. Later queries were fresh.

**Cause:** A query waited for unavailable sites only once. When the hubs returned again, it took their stored version before the sites had reconnected.

**Fix:** The wait starts again after a hub's return. Half of the remaining timeout and the outage's first 20 s still bound it.

**What failed on the way:** The first two simulations passed or failed for other reasons: the site returned during the transfer, and a version of 14 s was still in use.

**Cost:** Up to 20 s for a query whose site does not return.

**Test:** `OfflineVersionsTest.queryWaitsForASiteToReconnectAfterEachRestartOfTheHubs` fails without the fix. The original run was not repeated.

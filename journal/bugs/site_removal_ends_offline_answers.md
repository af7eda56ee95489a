# Removing a site ends the answers for the other offline sites

**Found by:** checking a record of clients' requests.

**Symptom:** While one store is offline, another is removed. Every chain-wide query without `exclude` then fails with 08006 until the first returns.

**Cause:** The offline store's last version still covers the removed one, so the fallback fails.

**Open:** No fix was built. Omitting the removed site silently would give two answers at one version. Listing it in `excluded_sites` is right, but sessions treat any such site as requested: they would run an empty answer again without end, and refuse the rest of a repeatable-read transaction.

**Test:** `WindowSchedulerTest.answersWhileASiteIsOfflineAfterTheRemovalOfAnother` is expected to fail.

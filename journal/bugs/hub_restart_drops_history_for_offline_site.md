# A hub stored its reference tables without their history

**Found by:** testing of the fix of [reference_history_fails_joins](reference_history_fails_joins.md).

**Symptom:** A price list was rewritten eight times while a store was offline. After a hub's restart, retained joins on that store failed with 08006.

**Cause:** The copy without history replaced the file that had the store's last version.

**Fix:** That part was undone. Only copies for other hubs omit an oversized history.

**What failed on the way:** Nothing.

**Cost:** As before, the files of such a hub stay at their last version. It needs the later changes again after a restart.

**Test:** `ReferenceCopyTest`.

# The history of a small reference table failed every join

**Found by:** testing of the core.

**Symptom:** A price list of 7 MB was rewritten nine times. Once a hub restarted or the schema changed, every query on any reference table failed with 54000.

**Cause:** Each copy had the old and the new row of every update in the retained history, and that counted against the size limit.

**Fix:** If a copy, or a hub's changes for another, exceed a limit or DuckDB's memory, the sender exports the tables as of their last change.

**What failed on the way:** Storing such a copy too caused [hub_restart_drops_history_for_offline_site](hub_restart_drops_history_for_offline_site.md).

**Cost:** The receiver cannot read earlier versions, so open transactions and older data of offline sites cannot be joined there. The first attempt is wasted. A history just below the limit is still copied, stored and restored whole.

**Test:** `ReferenceCopyTest` and `ReferenceStoreTest.theSourceOmitsAHistoryThatExceedsItsLimit`. The former fails without the hub's fallback, and also if the export for a peer bypasses it.

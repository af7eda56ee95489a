# A transfer above the spool's budget failed the queries on its site

**Found by:** testing of the core.

**Symptom:** With `transfer.spool_mib=1`, a commit of 2 MB made a query on another table fail with XX001, after about 45 repeated transfers.

**Cause:** The spool evicted the payload that it had just added. The hub took that for corruption, and asked again.

**Fix:** Payloads that were written or read in the last minute stay while the spool is within `transfer.max_mib`, so the newest always fits.

**What failed on the way:** Nothing. Keeping only the newest payload was ruled out, since two downloads would evict each other.

**Cost:** A budget below `transfer.max_mib` can be exceeded until a minute after a download. The defaults behave as before.

**Test:** `SpoolTest.keepsPayloadsAboveASmallBudgetOnlyWhileTheyAreRead`, which fails on the earlier code.

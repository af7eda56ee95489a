# A site's power loss dropped the tokens of its last commits

**Found by:** the project's own records (L10).

**Symptom:** After a power loss, sites skipped zeroed lines of `commit-tokens.jsonl`, so the audit of a revoked token omitted commits.

**Cause:** The file was never synchronized.

**Fix:** A transaction is acknowledged after an fsync of that file.

**What failed on the way:** Nothing.

**Cost:** A second fsync for each transaction of an embedded site. Concurrent ones share it.

**Test:** `SiteNodeTest.synchronizesTheTokenOfACommitBeforeItsReply`.

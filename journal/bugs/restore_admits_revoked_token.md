# A restore admitted a revoked token

**Found by:** testing of operations.

**Symptom:** After coordinators and hubs were restored, a token that `rotate-secrets --finish` had revoked read data. If it was that of `carpool`, the current token got 401.

**Cause:** The repair from a site's users ignored previous secrets, and spared the first operator.

**Fix:** A user keeps only the secrets that the site's signed view lists. If the first operator has none left, it takes the view's token. Since then, [permanent revocations](../revocation.md) have replaced this fix.

**What failed on the way:** Nothing.

**Cost:** A restored cluster whose operators are all revoked needs `cluster confirm-restore`.

**Test:** `UserListTest`.

# A recovery with import forgets the idempotency keys

**Found by:** testing of earlier fixes

**Symptom:** A retry of a transaction that the export contained was applied again.

**Cause:** The import deleted the keys.

**Fix:** It keeps them, with those of logged commits that it discards. A transaction under such a key gets 409 with the
key's version, because the export may or may not have it. Keys that were lost with the disk remain unknown. A writer that sends `previous_commit_version` gets 409 for those too, since that version precedes the recovery.

**What failed on the way:** Nothing.

**Cost:** The writer must check for the rows, and use a new key if they are missing.

**Test:** `IdempotencyKeysTest.refusesAKeyFromBeforeARecoveryWithAnImport`. `SiteNodeTest.refusesARetryWhosePreviousCommitPrecedesTheLossOfTheKeys`.

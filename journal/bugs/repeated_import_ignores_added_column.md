# A site without commits could not import an added column

**Found by:** testing of operations.

**Symptom:** A column was added, and the operator imported the same rows again with its values. The site became healthy with the column's default, and refused the recovery with 409. A table that was dropped and added again stayed empty.

**Cause:** Since [reimport_restores_dropped_values](reimport_restores_dropped_values.md), an automatic import uses the first import's schema. It gave the same rows as before, so the site was not fenced.

**Fix:** A site that has repeated its import under an older schema accepts a recovery with `import` until its first commit or its next restart. The documented steps now always send that request.

**What failed on the way:** Nothing. The automatic import must keep the default: the first file may have had that field too, and a lost disk must not change any row.

**Cost:** The site serves its earlier rows until the request. If that recovery fails, it serves nothing until another succeeds or it restarts.

**Test:** `StoreSchemaChangeTest.recoveryReplacesAnImportThatWasRepeatedUnderAnOlderSchema` fails without the fix. `refusesARecoveryOnceARepeatedImportHasACommit` checks its limit.

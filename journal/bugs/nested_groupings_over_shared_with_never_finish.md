# Nested groupings over a shared WITH query never finished

**Found by:** testing of clients.

**Symptom:** 32 nested groupings over a `WITH` query with two references timed out on two rows.

**Cause:** DuckDB's planning time doubles with each grouping. `NestingLimiter` moved levels only to the top of the
statement, so it skipped those that scan a table of an inner `WITH`.

**Fix:** Such a level is defined directly inside the innermost `WITH` or recursive step whose table it scans.

**Test:** `PlanShapeTest.materializesNestedGroupingsOverASharedWithQuery` and
`BoundaryAgreementTest.answersNestedGroupingsOverASharedWithQuery`.

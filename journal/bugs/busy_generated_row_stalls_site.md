# A busy row with a generated column stalled its site

**Found by:** a check of the fix of [generated_column_recomputed](generated_column_recomputed.md), and tests of the PostgreSQL source.

**Symptom:** Before PostgreSQL 18, with 50 updates a second and a round trip of 10 ms, queries timed out after 8 s. That happened with a user-defined function, with writes under a savepoint, and with an input that the stream omits. In the last case the site read the table again and again. With `net * 2`, the site fell behind by 0.4 s each second.

**Cause:** The site read each row in PostgreSQL's newest snapshot, where a busy row is always overwritten, and no version ends while such a row is unverified. An overwritten row also took a second round trip. An omitted input requested a repair, which the next such row discarded.

**Fix:** While a row is unverified, the site keeps one snapshot for its reads. The stream reaches that snapshot, all rows then agree with it, and a version ends. The second query shares the round trip of the first. A row with an omitted input is unverified like any other, and needs no repair. The same queries now take 0.2 to 0.7 s.

**What failed on the way:** nothing.

**Cost:** A connection is idle in a transaction while the site catches up. It holds no lock, since each read ends by a rollback to a savepoint, and the server ends it after 60 s of silence.

**Test:** `GeneratedColumnsTest.followsRowsThatAreAlwaysOverwritten` and `readsAnOverwrittenRowInOneRoundTrip` fail without the fix.

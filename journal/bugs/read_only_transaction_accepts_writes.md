# A transaction's read-only mode changed after it had begun

**Found by:** testing of clients, against PostgreSQL 15.

**Symptom:** `SET TRANSACTION READ WRITE` after a query, or a change of `default_transaction_read_only`, let a read-only transaction write.

**Cause:** `BEGIN` fixed only the isolation level, and only its later change was refused.

**Fix:** It fixes both modes, and a change to read-write after a query or a savepoint fails with 25001.

**What failed on the way:** Nothing. `AND CHAIN` still differs after a failed transaction and after a released savepoint that set `READ ONLY`, where it keeps the modes.

**Cost:** None.

**Test:** `SessionStateTest.transactionKeepsItsReadOnlyMode` fails without the fix.

# A partition that comes and goes between two catalog reads is in no version

**Found by:** the connector tester, as a lead.

**Symptom:** A filled table is attached, and is detached or dropped before the site reads the catalog, without a write to it in between. A snapshot from that time has the writes to other tables, even of the attaching transaction, but lacks the partition's rows.

**Cause:** The stream has no DDL, and the catalog is the same as before.

**Fix:** The rows are gone, so the site merges the transactions between the two reads into one version, as it does for a repair. It needs evidence of the DDL:

- While it is connected, it executes a prepared statement that names the partitioned tables after each catalog read. PostgreSQL analyzes that statement again after any DDL on them, which changes its literal `'now'`.
- After a reconnect, or when PostgreSQL has invalidated all statements, it compares PostgreSQL's count of changed rows in `pg_inherits` with the earlier one.

One case stays open. A backend reports its statistics up to 10 s late, and only while it is idle outside a transaction. A site that must rely on them, and looks before either statement is reported, has no evidence.

**What failed on the way:** Merging whenever the statement was invalidated let a job with many temporary tables discard one merge after another, as the source tester found. A second statement now shows such resets, and a merge is never discarded for this evidence. `test_decoding` shows DDL only as an empty transaction, and not at all if the transaction also writes rows. Decoding does replay invalidations, but then resets every prepared statement of its backend.

Merging after each reconnect was implemented and undone. The test of the open case passed, but `SourcePartitionsTest.keepsEachVersionOfAnOutageWithoutPartitionDdl` failed: after a plain restart, a snapshot from the outage lacked a row that had been committed by then. That makes [repair_reorders_commits_across_sites](repair_reorders_commits_across_sites.md) span every outage.

An event trigger that writes a message for each DDL statement is left to try. Only a superuser can create one, and the site's user need not be one.

**Cost:** One more round trip for each catalog read, if a followed table is partitioned. Other DDL on such a table, or a partition change of any table during an outage merges transactions without need.

**Test:** `SourcePartitionsTest.noVersionLacksAPartitionThatCameAndWentBetweenCatalogReads` and `noVersionLacksAPartitionThatCameAndWentDuringAnOutage` fail without the fix, and `keepsEachVersionWhenUnrelatedDdlInvalidatesAllStatements` without the second statement. `SourceLimitsTest.noVersionLacksAPartitionThatTheStatisticsOmit` is expected to fail.

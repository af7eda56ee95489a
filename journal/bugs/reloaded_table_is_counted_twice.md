# A reloaded table was counted twice

**Found by:** testing of the PostgreSQL source. It was then reduced to DuckDB alone.

**Symptom:** After a followed table of 300,000 rows was truncated and loaded a second time, a repeated `count(*)` gave
600,000, marked fresh. Commits 9749675 and 34cea6a have the bug.

**Cause:** In DuckDB 1.5.6 with several threads, an `INSERT ... SELECT` of no rows leaves an empty row group in its
transaction. If another `INSERT` of that transaction adds 122,880 rows or more to the table, before or after it, both are
committed as they are. A scan ends at the empty row group, and misses all later rows. Only a checkpoint without an older
transaction removes it; another checkpoint writes it to the file, and a restart can keep it too. The truncation was the large
insert into the history, and the merge of the new rows the empty one. So the site's differences lacked later removals, and
the hubs added those differences to their sums.

**Fix:** `RowInserts` runs an `INSERT` only if its query has a row. The writers of live, history and reference tables use it,
and so do imports and copies. A pre-aggregate gets one `INSERT` in a transaction, which DuckDB discards if it is empty.
Staging tables and appenders never run an empty one.

At its first start after the upgrade, a site checkpoints its database. It then raises its incarnation's number, so that hubs
and pre-aggregates discard their data of it, if a table with commits has 122,880 rows of history. Once the site has purged
any history, every table with commits counts, but a reference table only if its live and history rows reach that number.

**What failed on the way:**

- `ORDER BY` does not avoid the empty row group. `RETURNING` does, but buffers a value for each row.
- The first fix had no repair, so an upgraded cluster kept its wrong sums.
- The reproduction still failed after that fix, and was lost. A new one failed too, with the previous load's sum, as long
  as it passed the wall clock as `min_version`. Behind 64 MiB of WAL, a repair's version is the time of its snapshot, which was
  later than that value. Those answers were exact for their version. With `/v1/commit_version`, the script fails before the fix
  and passes after it, also across an upgrade from both commits.

**Cost:** Each inserted query also runs until its first row, which was not measured. An incarnation covers a whole site, and
purged history leaves no evidence. So a site that has had commits for longer than `site.history_retention_s` sends
its retained data again once, without reading its source.

**Test:** `TableReloadTest` and `EmptyRowGroupRepairTest` fail without their fixes. The latter also fails without the threshold
for reference tables, or if that omits their live rows. A fuzzer, which is not in the repository,
compared 576 random transactions of up to four changes of 368,640 rows with a model, across rollbacks, checkpoints and WAL
replays. It found no difference, and two within 13 transactions on commit 34cea6a.

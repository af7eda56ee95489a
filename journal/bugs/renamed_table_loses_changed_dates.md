# Widening a key made hubs serve an aggregate at the wrong version

**Found by:** testing of retention.

**Symptom:** After a table's key or date column was widened, an aggregate that was read at one version also answered at
another, although a commit lay between them.

**Cause:** Such a change gives the table a new stored name. The hub recorded changed dates by that name, so the new name
appeared unchanged since the start of the hub's history.

**Fix:** `ChangedDates` counts a change under any other name of the same table as a change of all dates. This needs no
state, so it also holds for a hub that was down during the schema change, for a site that still has the old catalog, and
for a read under the old name. A log whose reply arrives under another name is dropped. The manifest has format version
2; from version 1 a hub discards the aggregates of renamed tables, and keeps everything else.

**What failed on the way:** nothing.

**Cost:** One diff over all dates for each aggregate that spans the renaming. After the upgrade, aggregates of renamed
tables are transferred again, and cannot serve an offline site until then.

**Test:** `RenamedTableTest`.

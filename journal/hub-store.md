# A durable store of columns and aggregates

This replaces [aggregate-store.md](aggregate-store.md). That store lost everything at a restart, held about 10 bytes for
each byte received, and had no stated locking.

## Adding a column to rows that keep changing

One column may be fetched days after another, and the rows have changed in between.

| Option | Why or why not |
| --- | --- |
| A fixed row order at a pinned version | The site would have to keep that version for ever. |
| Row ids or the primary key | `line_number` alone costs 2.8 bits a row, and no query reads it. Some tables have no key. |
| A multiset of the held columns (chosen) | The hub brings its rows to the current version with the log, so both ends have the same multiset. Ties are interchangeable, the site keeps no state, and the codec may choose the order. |

The cost is that adding a column rewrites the segment, and that a deletion must be matched by value.

## State and files

Each site has one immutable state, replaced under one lock. A read takes one instance, so it needs no pins and cannot mix
incarnations. The manifest is that state with segments named by id, and it is also the message to the standby. So loading
from disk and copying from a peer are the same code.

Listing the directory in place of a manifest was rejected on paper: an old segment that survives a crash, beside a log
that was trimmed for its successor, would give wrong rows.

Files are mapped with an automatic arena, so a reader may outlive a deleted file. The price is that disk space returns
only at a garbage collection, which the store requests after 256 MiB of deletions.

## A journal of changes

Each version rewrote each site's manifest, with up to 512 confirmations and 4,096 aggregates, and four syncs. It now appends one
record of what changed, without a sync until 32 KiB have accumulated.

| Option | Why or why not |
| --- | --- |
| One log for a shard | One write in place of 32, but a checkpoint or an eviction of one site would involve all. Without the syncs, 32 appends cost under a millisecond. |
| Log each operation on the state | Every operation would need a replay of its own. |
| The difference of two manifests (chosen) | One function, which is checked at each save: if applying it does not give the new manifest, the manifest is written whole. |

A power loss can now take the last 32 KiB of a site's changes, which the site sends again. Earlier directories have no journal, and open unchanged.

## Compaction

A segment was rewritten for every 4,200 changes, whatever its size. That is a write amplification of 35 for a date of 300,000 rows, 48
for a typical store's last segment, and 330 for 2.75 million rows. It now waits for one change in 8 rows, which gives 9. The latest date
is split off once the segment is half full, which keeps a typical store's pending changes under 16,000.

Several segments for one date were rejected on paper. A deletion is matched by value, so it would have to search all of them, in every scan.

## Pushing versions

Sites do not close versions on their own clocks. The leader announces the next version, and hubs advance their sites to it
before queries use it. A warm query still sends nothing to a site, and all sites close the same version whatever their
clocks say. It costs one small request for each version.

## Defects found

- The simulation failed once in about 20 runs, under a load average of 200. Two readers at different versions raced to
  start an aggregate's first fetch. The wrong one could label the cells with its own reference version, which hid a later
  move of a product. The evaluator's caches were suspected first, wrongly.
- An error inside a DuckDB table function lost its code, so a damaged segment failed a read instead of being fetched again.

## The classes by job

| Job | Class |
| --- | --- |
| Follow the announced version | `VersionAdvancer`, `HubStore.advanceSites`, `MaterializedAggregates.advance` |
| Run a window, and exchange partial results | `HubWindow`, `PartialResultReader`, `PartialResultSender` |
| Get each site's data | `SharedAggregateReader`, `SiteReader` |
| Choose a fragment's sources, and scan them | `FragmentEvaluator`, `TablePlanner`, `ReadPlan` |
| Move a revision | `MaterializedAggregate`, `Maintenance` |
| Choose and build aggregates | `AggregateSelector`, `AggregateBuilder` |
| Keep them across a restart | `AggregateCheckpoints`, `AggregateFiles` |
| Merge, and store the result | `QueryExecution`, `PartitionedMerge`, `ResultReplicator` |

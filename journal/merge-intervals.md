# No snapshot lies inside a merge

## Problem

A PostgreSQL site applies several transactions as one commit during a repair or a stall, while a generated value is unknown,
and when a partition may have come and gone. A snapshot between the first of them and that commit lacked them, and could have later
commits of other sites. So each merge risked a wrong answer, and the site guessed from PostgreSQL's statistics when it could do without one.

## Decision

Each merge has an interval of unreadable versions. It starts at the latest of the previous commit, the previous heartbeat and the closed
version, so it never contains a version that was read. `MergeIntervals` is the only representation. The site stores it in the commit's transaction,
reports carry the intervals that end after their first version, and hubs store their union with a site's data and with the reference tables.
A report without a recent merge has no more bytes than before. `SiteReader`, `ReplicatedReferenceStore.open` and a site's scans check the version.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What to record | A flag that some merge follows the version | The earlier design. It could not refuse, since DDL at any store would fail every older transaction. |
| | All intervals within the history | Unbounded under constant DDL, and the site rewrites its state with each batch. |
| | At most 256; the smallest gaps of the older half are filled | Chosen. It needs no expiry, and errs towards refusing. |
| Where a query moves | To a new version | By reasoning: a site that merges constantly has each new version inside its next merge. |
| | To exactly the merge's end | Chosen. In the simulation, a query passes 640 overlapping merges that span 64 s. |
| | With an offline site, to the merge's start | Chosen instead of 72000, since that answer is exact and names its lagging sites. |
| After an invalidation of the probe | Only mark the versions | The transactions that the stream has not delivered yet would get versions above the mark. |
| | Merge until a poll is clean | Starves while every poll is invalidated. |
| | Read the catalog again, and end the merge in that state | Chosen. `SourcePartitionsTest` invalidates at every catalog read, and the site advances. |
| After a reconnect | End the merge at the time of the reconnect | Tried. A version just after a `DROP TABLE` became unreadable, and so would an idle outage. |
| | End it at the last commit, from `test_decoding` | Chosen. |

Event triggers were rejected before: they need a superuser, miss a partition's `TRUNCATE`, and are silent under `session_replication_role = replica`.

A first draft recorded a merge's end as a version that was chosen at the failed version's time. The leader advances from its newest
version at half speed, so the next version would have been ahead of the clocks. The age now comes from the nearest earlier version.

## Measurement

Eight PostgreSQL sites and one hub shared 4 cores, after an upgrade from commit 77df4f52. The stores wrote consecutive numbers in turn, and one client
queried at the current time. Each row is one run of 12 s. No answer had a gap.

| DDL | Queries | Median | Maximum |
| --- | --- | --- | --- |
| None | 123 | 0.09 s | 0.66 s |
| All stores create a partition together, every 4 s | 132 | 0.08 s | 0.75 s |
| All stores create and drop a temporary table, with pauses of 10 ms | 77 | 0.16 s | 0.26 s |
| All stores create 50 temporary tables, with pauses of 1 s | 50 | 0.10 s | 0.98 s |

## Costs

- With a partitioned table, the versions of a site's outage are unreadable if its database committed anything.
- Two sites whose statements are invalidated between every two polls have no common version, so a query of both waits. A lost
  invalidation and one without a cause give the site the same catalog, stream and probe.
- The merges of earlier releases were not recorded. Their versions leave the history within `site.history_retention_s`.

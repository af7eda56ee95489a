# The age of a snapshot

## Problem

At 640 sites the p99 of the snapshot's age was 40 s, against a target of 15 s. An age has three terms: the interval of 10 s, the
announcement of the next version, of up to 4 s, and the query's own wait. Waits of over 20 s were most of the 40 s. With waits of 2 s,
the other two terms could still give 16 s, and hubs now maintain their aggregates within the announcement.

## Options

| Option | Age when a query starts, at most | Cost | Verdict |
| --- | --- | --- | --- |
| An interval of 8 s | 12 s | A quarter more versions, always: confirmations on every link, maintenance and diffs | Not built |
| Waiting only 2 s for an announcement | 12 s | Queries wait for sites and for maintenance | Not built |
| **Announcing earlier by what the last announcement took beyond 2 s** | 12 s | None while announcements take 2 s, and a quarter more versions at 4 s. An empty confirmation takes 117 bytes, so that is 11 kB for each site and hour, plus the diffs of aggregates that need them. | Chosen |
| Running a query again once its snapshot is 15 s old, instead of 45 s | | A second evaluation and a diff for most queries of a cold burst, which is short of CPU time already | Not built |

## Result

In the simulation with one site that never confirms in time, the oldest answer fell from about 14 s to under 12.3 s. The first slow announcement
is not foreseen. Nothing was measured at 640 sites.

`bench-shard` with 3 small stores, before this change and on an overloaded machine, had a p99 of 10.8 to 11.6 s in later bursts. Its announcements
are fast. A cold burst's answers are as old as their waits, there 12 to 28 s, and can alone put the p99 of a whole run above 15 s.

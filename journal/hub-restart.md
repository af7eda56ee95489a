# A hub's restart

## Problem

After a power loss of all nodes at 640 sites, they were back in 35 s, and the interrupted burst had a p99 of 126 s. The slowest queries spent 76 s in execution.

## Where the time goes

3 typical stores, a warehouse and two hubs that held every column that was read, all on four cores. The cluster was stopped and started, and then got the same 600 queries again.
The page cache stayed warm. The figures are CPU seconds of both hubs, from single runs, and the answers were **not checked**; a smaller cluster was killed and restarted, its hubs repeated 277 reads, and the oracle agreed with the 220 answers that it then compared.

At 1dfea8c0, a hub's start took 3.2 s of its main thread: 0.9 for the reference tables, 0.5 for DuckDB and 0.3 for the manifests and headers of four sites. The sites sent 5 kB in the burst's first 21 s, so nothing was fetched again.
The burst took 73 s, of which the JIT had 21, and reading the store's state, catching up its logs and copying from the standby under 2. So the store's own work is not the cost. The cold process is.

| Before the burst | Start | The burst | Its p99, s |
| --- | --- | --- | --- |
| Nothing is saved | 30 | 90 | 31 |
| The [materialized aggregates](materialized-aggregates.md) are loaded | 36 | 42 | 18.5 |
| The saved reads are also repeated | 59 | 31 | 14.2 |

The repetition moves work into the time in which a hub waits for the leader and the sites. It had about 17 s here, for 390 reads at each hub. It gains nothing where the sites are back first.
It costs at most 4 MiB of heap and of disk, one file write a minute, and no byte on a site link.

| Option | Verdict |
| --- | --- |
| Read all segment files into the page cache | Not built. The repeated reads load the pages that matter, and also compile the code and keep results. |
| Made-up scans, as at a site | Not built. They would keep no result. |
| The leader holds a burst until every site has reached its primary | Not built. Sites start later than hubs, and dial both replicas at once. Where hubs boot tens of seconds apart, a short hold does not help. |

## Hubs that were avoided

A hub that returns during a burst got no work for up to 60 s, since its caches are cold. After a restart of all hubs under one leader, that left out each hub whose standby had returned before it, although both were cold.
By the code, a new leader can meet the same: when several hubs start together, the earlier ones have the most missing connections for a moment, and count as failed.
A returning hub is now avoided only in favour of hubs that have been live since before it failed. `WindowSchedulerTest.usesEveryHubInABurstAfterAllHaveRestarted` shows the first case. The gain was not measured.

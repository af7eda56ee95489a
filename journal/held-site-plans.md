# Plans when the hubs hold almost all sites

## Problem

At 640 sites, key queries of top Ns took two thirds of the hubs' attributed time in warm bursts. One cost 800 CPU-s and moved 84 bytes. It was not known why they were chosen.

The planner called a date missing if *any* of a fragment's sites lacked its columns, and then charged that date's bytes to *all* of them. One site is enough, and the [copy policy](materialization-policy.md) leaves some out on purpose.
We gave the planner 640 sites' statistics, copied from 3 stores and a warehouse, and 10,000 queries of the `varied` dashboards. These are counts of decisions; no cluster ran.

| Sites without columns | Top N key queries at 1dfea8c0 | Counting bytes for each site |
| --- | --- | --- |
| 0 | 0 | 0 |
| 1 | 172 | 0 |
| 32 | 213 | 60 |

That reproduces the choice. Which sites lacked columns in the run itself was not recorded.

**A wrong guess:** the warehouses, which have no sales. On a cluster of three stores and a warehouse, the hubs held the warehouse's empty columns too.

## Changes

| Change | Gain | Cost |
| --- | --- | --- |
| Missing bytes are counted for each site, and every site is charged 400 bytes for the round | The table above | One to about five such sites send all their groups, about 80 to 200 kB each, where they sent 3 kB. At 8 sites, one is still enough for a key query. |
| A key query sums the held sites in a plain fragment, which counts as one site that reports every group | With key queries forced on 3 held stores, a year's top 25 took 3,650 and then 426 hub CPU-ms, and a quarter's 1,540 and 240. The plain queries take 220 to 290. One run of each build, with equal answers; the later one has other changes of the engine. | One more fragment to compile. The bounds are tighter, so the second round is no larger. |
| A fragment is planned as its held sites and its other sites | Hubs drop the aggregates that columns replace, so no aggregate matched on all sites. With one site left, 6,163 of the 10,000 queries needed a cold window whatever that site had sent before. Now its own aggregates serve it (`PlannerTest`). Not measured on a cluster. | A second fragment at the hubs of those sites |
| A semi-join on held columns is chosen by the rows that it leaves, and only a list of keys is applied | One warehouse's anti-join is restricted to its shipments, where it read those dates at all stores: by estimate a fortieth of the rows at 40 warehouses. Ranges of scattered customers no longer make a fragment unique. | Up to three useless key queries for each kind and size, or more within one burst |

No change adds memory. Answers were checked by `ReductionTest` against PostgreSQL, for four divisions of the sites, and by `DifferentialIT`.

## Not built

| Option | Why |
| --- | --- |
| A top list for each shard | It sends 20 short lists instead of 20 whole ones, but needs a limit across a hub's sites, which no fragment has. The plain fragment needed no new operator. |
| A step that drops a join's unmatched rows for any residual | A key query with a list does the same. |
| A faster warm planner | At 640 sites it takes 20 µs a query, or 0.2 s for 10,000, and about 1 s before the JIT compiler has run. |

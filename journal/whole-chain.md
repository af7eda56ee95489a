# The whole chain

## Question

Do the figures of one shard hold at 640 typical stores? One machine cannot hold their 7 billion rows. Six hubs showed that a chain-wide query waits for the slowest hub
([many-hubs.md](many-hubs.md)), and that maximum grows with the hubs. So the run uses the whole layout: 20 hubs, 3 coordinators and 40 machines of 16 sites.
It replays templates and seeds that no tuning has used, with bursts 15 minutes apart.

## Run at 637f7933

[Performance](../docs/performance.md#640-sites) has the layout and the figures. The sites were healthy after 6 minutes. One replay ran this trace, cut from three `dashboards` workloads with `--templates held-out`:

| Second | Source |
| --- | --- |
| 0 to 1930 | Seed 9001, unchanged |
| 1880 | The first burst of seed 9002 |
| 1930 to 2050 | Seconds 880 to 1000 of seed 9001 at `--rate 250000`, with every second query of its burst |
| 2050, 2120, 2190 | Seed 9001 from its seconds 2660, 3570 and 4480, so that its next bursts fall on 2090, 2150 and 2210 |

One store was paused from 2115 to 2190. At 2150.5, the hubs of the first zone were paused together with the leader, which was in the third.

## What it showed

- **The figures of 8 stores do not hold.** A third burst has a p99 of 1 s there, and of 10 s here. Four things differ: four times the rows at each hub, the slowest of 20 hubs,
  templates that no tuning had used, and slower machines. This run does not separate them.
- **The hubs are the limit, and the sites are out of the path** after about 25 minutes. Even roll-ups had a median of 3.6 s in the third burst, so they queued behind other work.
  In one hub's profile, scans were 46% of that burst, and a third of those decoded columns that were not in the cache.
- **A hub is not idle between bursts.** In the same hub's profile, a third was scans, 18% corrections for moved products, 12% scans left to DuckDB and 12% column transfers.
- **The hosts took CPU time.** In the 10 s of the third burst, three hubs each lost 26 of 80 CPU-seconds. A chain-wide query waits for them. The leader excluded a hub as slow five times.
- **A cold burst costs a site 21 CPU-s here, and 5.9 alone on one core.** That figure has the standard templates and no commits. This one also counts the first minute's other work.
- The slowest queries came from `pricing_shoppers`, `explore_pricing`, `explore_sourcing` and `in_transit_by_department`.

[slowest-hub.md](slowest-hub.md) analyses the tail and the loss of the zone.

The machines were held for 25 minutes after the replay had ended, which wasted about 210 of the run's 620 core-hours.

## Second question

Since that run, shards are balanced by rows, a waiting read is hedged at its standby, sites order a burst's scans alike, and hubs have a larger pool and other aggregates.
The first three change only the maximum over many hubs or sites, which one shard cannot show, and 6 hubs understated it fourfold (2.6 s against 9.9 s). The first run's templates have
since been used for tuning. So the same layout and phases run again, with a new `held-out` group and the seeds 9003 and 9004.

## Run at 69388869

[Performance](../docs/performance.md#640-sites) has the figures. The links had 0.5%, 0.2%, 0.1% and no loss, from the slowest to the fastest. The run took about 420 core-hours.
**The two runs differ in templates, data and machines, so the table shows no gain or loss of the code.** Running the first trace again would have, and would have cost as much again.

| Median, p99, s | 637f7933, `extended` | 69388869, the new `held-out` |
| --- | --- | --- |
| Cold burst | 31, 63 | 21, 55 |
| Second burst | 2.1, 19 | 1.8, 7.1 |
| Between bursts | 0.16, 7.4 | 0.15, 2.3 |
| Third burst | 3.6, 9.9 | 1.2, 16 |
| Other dashboards | 2.5, 9.7 | 1.6, 8.4 |
| A burst of 10,000 | 8.5, 47 | 12, 87 |
| Fourth burst | 1.1, 5.0 | 1.7, 53 |
| A zone's loss | 7.2, 37 | 5.6, 31 |
| Sixth burst | 2.6, 15 | 4.8, 46 |
| Reads that needed a site, minutes 15 to 30 | 1.05% | 6.4% |
| Bytes after the zone's loss | 8 MB | About 1 GB, with the copies that were under way |

- **The answer is no: the targets do not hold.** Hubs are still the limit in a warm burst, and unseen templates again found forms that the engine leaves to DuckDB. Those took 23% of one hub's samples in the third burst, and scans in Java 41%.
- **The hubs had not converged after 30 minutes.** Copying stood still at about 9 GB of columns from minute 25. Ten times the load then raised the copy budget, and the hubs fetched 4 GB more, mostly receipts, times and customers, while they were saturated.
  About 800 queries were in flight for two minutes. That they waited for those transfers is inferred. The earlier copying of b42094b5, and the customers without receipts of e4304b68, may have contributed; no run separates them.
- **Hedging hardly ran:** about 100 reads before the burst of 10,000. It needs an idle standby, and in a burst every hub is busy. The balancing changed 19 shards before the first query.
- The slowest templates were `range_rolling_channels`, `estate_rolling_weekdays`, `range_half_years` and `unsold_stock_by_category`. This group has now been used too.
- One `spending_of_promotion_buyers` of second 1880 was still unanswered at 2115, when its store was paused, and failed with 08006 at 2180. The other 1,999 queries of its burst took at most 24 s. It was not examined.

Next: start no copy of columns while a hub is saturated, find out what that query waited for, and evaluate those templates' expressions in the engine.

## Third question

Do the changes to the hubs' general path, their background work and their restart remove the cliff at 640 sites? A chain-wide query waits for the slowest of 20 hubs, the leader plans for all of them,
and 664 nodes restart at once after a power loss. One machine holds one shard, so it shows none of these.

The run repeats the layout, data and trace of the run at 69388869. `bench/distributed trace` cuts that trace again: its first 2,230 s have the same 39,101 queries by count, and the earlier file was not kept. Two bursts follow.
The paused zone resumes at second 2260. One hub is paused half a second into the burst of second 2350, and every node loses power during that of second 2440. No tuning for this run used the `held-out` templates.

[Where the time goes](where-the-time-goes.md#second-table-commit-4cfc6826-on-the-projects-held-out-workload) has the result. The run took about 470 core-hours.

## Fourth question

Is the [stall after a restart of all nodes](bugs/hub_stalls_after_restart.md) gone, and what do the hubs' new memory reservations cost the main job? The stall hit one hub of 20 after 40 minutes of load, and a small cluster
showed only its log lines. So the third run is repeated with the same layout, data, trace and faults. No change since was tuned on its templates.

## Run at 8e1fcd32

**The stall is not gone, but worse.** [Its record](bugs/hub_stalls_after_restart.md#the-second-run) has what the thread dumps showed. The run took about 470 core-hours.
The machines differ between runs, so a difference below a factor of 2 shows nothing about the code.

| Median, p99, s | 4cfc6826 | 8e1fcd32 |
| --- | --- | --- |
| Cold burst | 23, 67 | 23, 44 |
| Second burst | 1.2, 5.9 | 1.1, 12 |
| Between bursts | 0.09, 1.6 | 0.14, 3.0 |
| Third burst | 0.8, 9.6 | 0.9, 7.4 |
| A hub's CPU-s in it | 39 | 43 |
| A burst of 10,000 | 8.8, 29 | 8.1, 28 |
| A zone's loss | 5.7, 14 | 8.1, 11 |
| One hub's loss | 2.8, 6.3 | 2.4, 4.8 |
| Power loss | 59, 237, from the restart | 130, over 300, from the submission |
| Timeouts | 1 | 114 |
| Links, GB | 13.8 | 16.8 |

- The memory reservations show no cost in the bursts' waits.
- **The links carried a fifth more.** The likely cause is an [older error in the size estimates](bugs/column_size_estimates_diverge.md). This build lacks the fix of `standby_undoes_bulk_change`.
- The store's pause began about 25 s late. The paused coordinator was the last one seen as the leader, which was not confirmed. No profiler ran before the restart.

## Fifth question

Do the changes to the hubs' maintenance end the [stall after a restart](bugs/hub_stalls_after_restart.md), and are the links back at their earlier bytes? The stall needs gigabytes of aggregates over
640 stores, 40 minutes of changed reference keys, and cold disks. One machine has shown only its parts. So the fourth run is repeated, with the same layout, data, trace and faults.

## Run at 8c7fb46d

**The stall is gone: no query timed out, and the burst after the power loss ended in 97 s.** That still misses the target of 30 s. The run took about 440 core-hours.

| Median, p99, s | 4cfc6826 | 8e1fcd32 | 8c7fb46d |
| --- | --- | --- | --- |
| Cold burst | 23, 67 | 23, 44 | 21, 60 |
| Second burst | 1.2, 5.9 | 1.1, 12 | 1.4, 10 |
| Between bursts | 0.09, 1.6 | 0.14, 3.0 | 0.14, 2.4 |
| Third burst | 0.8, 9.6 | 0.9, 7.4 | 1.1, 9.7 |
| A hub's CPU-s in it | 39 | 43 | 43 |
| A burst of 10,000 | 8.8, 29 | 8.1, 28 | 9.7, 41 |
| A zone's loss | 5.7, 14 | 8.1, 11 | 5.2, 16 |
| One hub's loss | 2.8, 6.3 | 2.4, 4.8 | 2.6, 8.4 |
| Power loss | 59, 237, from the restart | 130, over 300 | 57, 84 |
| A hub's CPU-s in it | | 926 | 421 |
| Timeouts | 1 | 114 | 0 |
| Links, GB | 13.8 | 16.8 | 15.0 |

- 45 s after the restart, no thread of any hub waited for the permit. Up to 11 were moving aggregates, and most hubs were busy.
- **Most other p99s are higher than in the run before, by a third to three quarters.** That is within the machines' factor of 2, and their hosts took 10 to 15% of the hubs' time. One run cannot rule out a cost of the fixes, such as the new cache of changed keys' rows.
- The build also has the age bound that 8e1fcd32 lacked, so the run does not separate the two changes. It lacks the fix of [the size estimates](bugs/column_size_estimates_diverge.md).
- The store's pause began on time, and the paused coordinator was confirmed to be the leader.

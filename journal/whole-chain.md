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

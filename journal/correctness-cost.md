# What the correctness fixes cost: 9749675 and bf842322

## Method

A virtual machine with 32 AMD EPYC cores ran both commits alternately, three times each, without a warm-up run. Each run had a
new cluster with 8 stores, 2 warehouses and 830,077 rows, on unshaped links. It answered 2,128 queries, of which 2,000 were a
cold burst, during 87 commits. No query failed, and the oracle agreed with all of about 540 sampled answers of each run.

```sh
bin/carpool generate --directory data --stores 8 --warehouses 2 --days 120
bin/carpool cluster up --directory cluster --schema data/schema.sql --data data --set snapshot.interval_ms=1000
bin/carpool replay --cluster cluster/cluster.json --data data --workload mixed --duration 40 --write-multiplier 167 --sample 0.25 --timeout 30
```

## Results

| Runs 1, 2, 3 | 9749675 | bf842322 | Ratio of medians |
| --- | --- | --- | --- |
| Wait, p50, s | 13.7, 10.4, 9.8 | 12.0, 11.2, 12.6 | 1.15 |
| Wait, p99, s | 15.7, 12.0, 11.1 | 13.7, 13.0, 14.0 | 1.14 |
| Wait between bursts, p50, ms | 115, 71, 73 | 86, 79, 88 | 1.18 |
| Snapshot age, p50, s | 10.4, 6.8, 8.0 | 8.9, 8.5, 9.5 | 1.11 |
| Bytes on site links, kB | 2,730, 2,198, 2,218 | 2,585, 2,618, 2,786 | 1.18 |
| Of those, control messages from sites, kB | 31, 20, 27 | 35, 34, 40 | **1.30** |
| Bytes before the first query, kB | 113, 113, 113 | 203, 167, 166 | **1.48** |
| CPU of the whole run, s | 779, 670, 642 | 758, 721, 773 | 1.13 |
| Wait of the virtual CPUs for the host, s | 49, 18, 3 | 33, 11, 14 | |

## What this does and does not show

- Only the bold rows lie outside the range of 9749675. That range is wide because of its first run, when the host was busiest.
  In the other two pairs bf842322 is worse in every measure, so a cost of about 15% is likely real.
- The handshakes have grown by the signed configuration, the list of sites and the clocks. No row was broken down by fix.

## Commit latency

One client sent 3,000 transactions of 10 upserts, each with an idempotency key, one after another to an embedded site of a new
cluster without queries. The machine and the order of runs were as above.

| Runs 1, 2, 3 | 9749675 | bf842322 | Ratio of medians |
| --- | --- | --- | --- |
| p50, ms | 3.11, 3.09, 2.03 | 3.52, 3.21, 2.21 | 1.04 |
| p99, ms | 8.5, 8.7, 7.6 | 10.7, 11.3, 7.9 | 1.26 |

## 64 sites and a hub crash

Commit bf842322 also replayed 90 s of the mixed workload on 60 stores, 4 warehouses, 3 hubs and 3 coordinators. One hub was killed
during the cold burst. All 2,300 queries were answered during 701 commits, and the oracle agreed with all 580 sampled answers. The
machine was shared, at a load average above 100, so the median wait of 68 s means little.

## The fixes from 4b4bc3cf to 1dfea8c0

Three alternating runs of `bench-shard --short --days 120 --gap 12 --phases cold-burst,later-bursts --skip-peer --compare 60` showed no cost. The oracle agreed with about 155 of each run's 8,109 answers.

| Runs 1, 2, 3 | 4b4bc3cf | 1dfea8c0 |
| --- | --- | --- |
| Cold p99, s | 11.4, 12.5, 12.6 | 13.7, 12.2, 12.4 |
| Warm p99, s | 1.60, 1.22, 1.69 | 1.51, 1.04, 1.04 |
| Site links, MB | 48, 51, 48 | 51, 46, 46 |

# Releases against each other

## Problem

This compares 0ee5987 with b5f73f31, and the last sections later releases. The fixes after 0ee5987 disable 22 of DuckDB's 33 optimizer passes, decorrelate subqueries in the compiler, and check every
imported value. Their first measurements ran on a busy machine, where the noise exceeded any difference.

## Method

An otherwise idle machine with 32 AMD EPYC cores ran both commits alternately, three times each, without a warm-up run.
Each run had a new cluster of 3 coordinators, 2 hubs, 8 stores, a warehouse and the reference site, on unshaped links.
The sites held 97,357,763 rows and kept committing. Both commits got the same data, trace and client.

```sh
new/bin/carpool generate --directory data --stores 8 --warehouses 1 --days 430 --products 40000 --lines-per-day 25000 --seed 5

# For each run, with checkout=old or checkout=new:
$checkout/bin/carpool cluster up --directory cluster --schema data/schema.sql --data data --hubs 2
new/bin/carpool replay --cluster cluster/cluster.json --data data --templates all --seed 5 --duration 100 --sample 0.02
$checkout/bin/carpool cluster down --directory cluster && rm -r cluster
```

The trace has a cold burst of 2,000 queries and 331 others. CPU time and resident memory come from `/proc` just before
`cluster down`, summed by role, so they include the start and the import.

## Results

Every run answered all 2,331 queries, with none stale, refused or failed, and the history check found no violation.

| Runs 1, 2, 3 | 0ee5987 | b5f73f31 | Ratio of medians |
| --- | --- | --- | --- |
| Burst, p50, s | 17.0, 15.8, 16.4 | 15.9, 12.4, 14.0 | 0.86 |
| Burst, p99, s | 35.0, 32.1, 33.4 | 24.0, 20.3, 19.6 | 0.61 |
| Burst, maximum, s | 36.9, 34.6, 36.2 | 28.4, 27.6, 27.0 | 0.76 |
| Other queries, p50, ms | 90, 84, 85 | 79, 81, 75 | 0.93 |
| Other queries, p99, s | 19.3, 21.5, 21.9 | 16.5, 15.0, 15.1 | 0.70 |
| Snapshot age, p99, s | 34.7, 32.1, 33.1 | 24.1, 20.4, 19.8 | 0.62 |
| Bytes on site links, MB | 45.5, 35.4, 35.4 | 44.1, 48.3, 47.9 | **1.35** |
| Of those, transfers, MB | 43.7, 33.7, 33.7 | 42.3, 46.5, 46.1 | 1.37 |
| `cluster up`, with the import, s | 39, 37, 43 | 49, 52, 53 | **1.33** |
| CPU of the sites, s | 669, 612, 671 | 614, 638, 633 | 0.95 |
| CPU of the hubs, s | 261, 203, 233 | 337, 332, 314 | **1.42** |
| CPU of the coordinators, s | 229, 221, 241 | 277, 270, 274 | **1.20** |
| Resident memory of the sites, GiB | 5.1, 5.2, 5.2 | 5.4, 5.3, 5.4 | 1.03 |
| Resident memory of the hubs, GiB | 10.0, 5.1, 5.3 | 5.2, 8.6, 8.1 | The ranges overlap. |
| Resident memory of the coordinators, GiB | 3.0, 3.0, 2.9 | 1.8, 3.0, 1.8 | The ranges overlap. |
| Commits | 109, 109, 109 | 107, 108, 108 | |
| Answers compared with the oracle | 145, 146, 142 | 145, 143, 142 | |

In the first run of b5f73f31, the virtual CPUs waited 130 s for the host, against 7 to 35 s in the other runs.

## What this does and does not show

- The commits differ in much more than the fixes: hubs now keep columns on disk and evaluate fragments themselves, and the
  scheduler is new. So the table gives the net effect, and no row isolates the fixes.
- A cold cluster answers sooner, and uses more bytes and hub CPU in its first 100 s. The likely cause is that hubs
  [materialize columns](materialization-policy.md), which later queries read without a transfer. This run has no later burst,
  so it shows that cost and not the gain. The ledger was not broken down to confirm it.
- The bytes of 0ee5987 vary by 28% between runs of one trace, and its worst run is within the new range.
- The slower start was not profiled. It includes the import's new checks, and the sites' [warm-up scans](cold-burst.md).
- The other queries are not split by arrival time. Their p99 is of the order of the burst's length, so it is no figure for a warm cluster.

## The SQL fixes alone

| Change | Cost | Conditions |
| --- | --- | --- |
| [The allowlist of optimizer passes](duckdb-optimizer-passes.md), a cold burst | Not measurable: 314, 335 and 411 CPU-seconds, against 331 and 452 with all passes | Load average 82 to 222 |
| The same, single statements over 20 million rows | Plain roll-ups are unchanged. A roll-up with a lookup takes 314 ms instead of 227, a top 10 takes 148 instead of 78, and 2,000 literals in `IN` take 114 instead of 23. | Ten of the 11 passes; load average 11 |
| [Decorrelation in the compiler](decorrelation.md) | Four correlated queries took 31% to 53% longer. | One run of each version, which differ in other changes too |

## 77df4f52 against 0349a2c0, and 7fbbda2 against 637f7933

Each pair ran alternately, three times, on the same machine with one hub that starts empty. The first ran `bench-shard --short --gap 20 --phases cold-burst,later-bursts --skip-peer --compare 100`.
Every query was answered fresh, and the oracle agreed with each sampled answer: about 180 of a run in the first table, and 58 in the second.

| 8 typical stores, a hub of 8 cores, standard templates | 77df4f52 | 0349a2c0 | Target at 32 stores |
| --- | --- | --- | --- |
| Cold burst of 2,000: median, s | 11 to 14 | 7.7 to 9.4 | |
| Its p99, s | 41 to 49 | 11 to 14 | 20 |
| Third and fourth bursts: median, s | 2.7 to 3.2 | 0.47 to 0.49 | 0.5 |
| Their p99, s | 19 to 23 | 1.2 to 1.4 | 2 |
| Time during which some window of a burst is planned, s | 1.1 to 1.6 | **0.9 to 1.2** | 0.2 |
| Planning its slowest window, s | 0.50 to 0.63 | 0.20 to 0.32 | |
| Between bursts: median, s | 0.11 | 0.028 to 0.035 | 0.05 |
| Their p99, s | 4.2 to 5.1 | **0.55 to 0.62** | 0.5 |
| Snapshot age, p99, s | 33 to 39 | 11 to 12 | 15 |
| Site links, MB | 62 to 69 | 73 to 78 | |
| Hub disk, MB | 114 to 146 | 301 to 396 | |
| Hub memory, GB | 4.1 to 4.8 | 6.6 to 7.0 | |

Links and disk carry more because columns are copied sooner.

The first working version, 7fbbda2, served 6 typical stores and a warehouse from `cluster up --hubs 1`. Each run is `replay --workload cold-burst --templates extended`, with `--seed 9001` and then 9002.

| 2,000 queries | 7fbbda2 | 637f7933 |
| --- | --- | --- |
| Cold: median; p99, s | 21 to 23; 29 to 31 | 8.0 to 9.0; 12 to 25 |
| Other queries right afterwards: median; p99, s | 7.3 to 12; 27 to 34 | 1.7 to 2.2; 4.0 to 5.2 |
| Site links for both, MB | 45 to 48 | 18 to 28 |

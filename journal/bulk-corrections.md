# Bulk corrections at typical stores

**Question:** Does a pair of hubs stay within its memory while every store corrects a month of sales and every price changes, three times, during bursts?

```sh
bin/carpool generate --directory data --stores 16 --days 430 --lines-per-day 25000 --products 40000
bench/overload/bulk_corrections.py --directory chain --data data --cpus 0-5 --hub-heap-mib 3072 --burst-size 500
```

**16 stores ran, not the 32 of a shard**, with bursts of 500 instead of 2,000: the run had six cores, 30 GB of memory and 16 GB of disk. The load average was 90 to 283, so the waits are only comparable with each other.
It ran once, with the changes of 1e78ea21 and without the later ones. The hubs had a sixth of the documented heap, and the other nodes 512 MiB.

| | Result |
| --- | --- |
| Rows | 195 million. Each correction upserted 13.6 million, in transactions of 20,000, and took 921 to 1,060 s. |
| Nodes that ended | None |
| Peak anonymous memory of a hub | 3,918 MiB, against a limit of 5,120 |
| Of a store | 695 to 864 MiB, and 1,310 at the largest, against 2,048 |
| Queries | All of 120 bursts were answered. |
| p99 wait before | 5.1 s |
| During, in 114 bursts | 13 s in the median burst, and 59 s in the worst |
| After | 2.1, 4.1 and 6.8 s |
| Answers | 155 of the 45,540 that the oracle could judge were compared, and 115 sums of the corrected columns. None was wrong. |

The oracle cannot hold 41 million changes. So the last correction restores the original values, the replay commits nothing meanwhile, and the answers in between that read a corrected column are not compared.

Nothing broke.

# Where the time goes

## First table: commit 4b4bc3cf, on outside workloads

This is one run, made by others with data and workloads that were written without sight of the product. It was not repeated here. [The whole chain](whole-chain.md) has the project's own runs.

| Setup | |
| --- | --- |
| Sites | 640, with 430 days of 25,000 lines on average: 7 billion rows, which is 1% of the brief's size. 16 shared each machine of 8 cores, with a heap of 1 GiB and one visible core. |
| Other nodes | 20 hubs of 8 cores in two zones, and 3 coordinators of 4 cores, with default settings |
| Links | Round trips of 10 to 80 ms, loss of up to 0.5%, an MTU of 1500, and each machine capped at the sum of its sites' links |
| Writes | A commit at each store every 8 s, and a change of reference data every 15 s |
| Checks | All 47,449 queries were answered. The 365 that an oracle computed too were equal. |

### Waits against the limit

A wait lasts from the scheduled submission to the last row. A warm limit spreads over the 160 hub cores 0.8 ns for each row that the hubs read around the burst, and 0.4 ms for each query at each hub, and adds 0.15 s of round trips.
The cold limit is the time for the largest store's scans, at 1.5 ns a row on half a core.

| Requests, seconds | Median | p99 | Last | Limit | p99 / limit |
| --- | --- | --- | --- | --- | --- |
| Cold burst of 2,000 | 23 | 39 | 40 | 2.5 | 16 |
| Second burst | 1.9 | 5.9 | 18 | 0.5 | 12 |
| Third burst | 3.8 | 10.9 | 16 | 0.5 | 22 |
| Burst of new dashboards | 0.8 | 3.2 | 4.3 | 0.6 | 5 |
| Burst of 10,000 | 5.7 | 11.4 | 12 | 1.5 | 8 |
| Between bursts | 0.13 | 3.0 | 19 | 0.02 | 150 |
| Burst while a hub loses power | 2.4 | 12.6 | 110 | | |
| Burst while a zone, the leader and 32 sites lose power | 1.5 | 21 | 46 | | |
| Burst while all nodes lose power | 57 | 126 | 149 | 35, their restart | 3.6 |

### Machines

A node counts as finished at 95% of the CPU time that it spent above its earlier rate before the burst's last answer. The shares were sampled from `/proc/stat` twice a second, until 90% of the nodes had finished.
Sending is busy time outside the nodes' processes, and stolen time went to the hosts of the virtual machines.

| Burst and nodes | Half, s | 90%, s | Last, s | CPU-s | Computing | Sending | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold, sites | 37 | 37.5 | 40 | 7,149 | 58% | 1% | 0% | 5% | 36% |
| Cold, hubs | 36 | 37 | 37 | 2,580 | 42% | 3% | 0% | 13% | 42% |
| Second, hubs | 15.5 | 17.5 | 18 | 1,657 | 57% | 2% | 0% | 11% | 30% |
| Third, hubs | 12.5 | 14 | 15 | 1,556 | 64% | 2% | 0% | 7% | 27% |
| Third, sites | 6.5 | 11 | 16 | 191 | 4% | 1% | 0% | 4% | 90% |
| New dashboards, hubs | 4.5 | 5 | 5 | 269 | 33% | 2% | 0% | 7% | 58% |
| 10,000, hubs | 10 | 11.5 | 12 | 1,281 | 65% | 2% | 0% | 7% | 25% |
| 10,000, coordinators | 10 | 10.5 | 10.5 | 66 | 48% | 8% | 0% | 17% | 26% |

What an idle machine waited for was not measured. The queries' own records divide their mean wait as follows, and overstate the transfer.

| Seconds | Queue | Planning | Transfer | Execution | Admission, log and client |
| --- | --- | --- | --- | --- | --- |
| Cold burst | 0.5 | 1.2 | 14.2 | 5.6 | 2.1 |
| Third burst | 0.3 | 0.1 | 0.3 | 2.5 | 1.1 |
| Its slowest 1% | 0.2 | 0.2 | 4.1 | 6.3 | 1.1 |
| Burst of 10,000 | 1.0 | 0.6 | 0.4 | 1.9 | 2.6 |

### Why the last ones were last

They had more work. The last three hubs of the third burst spent 80 to 98 CPU-s, and the median hub 77. The five that lost the most time to their hosts were not among them. From 90% to the last hub took at most 1 s, and no hub sent more than 18 Mbit/s.

| Share of four hubs' profiles | Scans that DuckDB runs | Building aggregates |
| --- | --- | --- |
| Third burst | 50% | 21% |
| Burst of 10,000 | 43% | 25% |
| Between bursts | 39% | 7% |
| New dashboards | 1% | 28% |

- The few queries that the engine cannot evaluate dominate. `ChunkScanFunction` hands their rows to DuckDB one value at a time, which is 34% to 60% of that share.
- The costliest is a top N's key query on columns that the hubs hold. One took 800 CPU-s and 110 s, and moved 84 bytes. Self-joins on a receipt took about 95 CPU-s each, and one customer's lines 50 to 460.
- After the power loss, the slowest 1% executed for 76 s, while the hubs rebuilt their aggregates.
- In the cold burst, scans were 13% of two sites' profiles, the JIT 19% and DuckDB about 20%.

Site links carried 13,965 MB in the first 32 minutes, of which 12,397 MB were copied columns, and 974 MB in the next 16.

### Conclusion

The hubs are busy and finish together, so each must do less: no key query on held columns, a cheap path for the forms that the engine lacks, and no building of aggregates during a burst.

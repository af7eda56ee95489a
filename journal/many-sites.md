# Hundreds of sites on one machine

## Problem

With 640 sites, a cold burst failed with `unable to create native thread`. Each site sized its pools for all 32 cores and reached about 55 threads, which exhausted the machine's 32,768 process ids.
`cluster up` now gives each site its share of the cores with `-XX:ActiveProcessorCount`, and the commit pool starts a thread only when none is idle. At 256 sites, the machine's peak fell from 15,696 to 9,326 threads. The two changes were not measured apart.

## Figures

`many_sites.py --burst-size 200 --duration 20 --sample 0.1` on an otherwise quiet machine with 32 cores, one run each. Every query was answered, and the check found no violation.

| Sites | 256 | 640 | 950 |
| --- | --- | --- | --- |
| Start, stop | 47 s, 3 s | 110 s, 5 s | 155 s, 7 s |
| Proportional memory of all nodes after the start, and at the end | 24, 33 GiB | 49, 71 GiB | 69, 103 GiB |
| Burst: p99 | 20 s | 85 s | 150 s |
| Burst: bytes for each site | 15 kB | 37 kB | 48 kB |
| Burst: windows, and the longest planning time | 40, 2.3 s | 64, 5.5 s | 118, 7.1 s |
| Burst: the leader's CPU time | 12 s | 22 s | 19 s |
| Mixed: p99 | 0.6 s | 3.0 s | 4.3 s |
| Mixed: bytes for each site | 4.9 kB | 3.2 kB | 6.0 kB |
| Mixed: the leader's CPU time | 8 s | 7 s | 8 s |
| Hubs excluded as slow | 164 | 251 | 293 |

Planning times are wall times at a load average of 200 to 500. At 950 sites the leadership moved, so the leader's figures there are incomplete.

The burst's bytes for each site are not flat. A burst of 2,000, at commit 1ffa44f, showed the same: 140 kB and 30 s at 64 sites, and 274 kB and 304 s at 256.
The machine is saturated, so a longer burst spans more versions and commits, queries run again after 45 s, and hubs are excluded as slow. Which of these costs the bytes is not isolated.

## 640 small sites on one machine

On 32 cores, 640 sites with 8.4 million rows started in 120 s and used up to 112 GiB, at 2355c3f2. A cold burst of 200 had a p99 of 169 s, and 133 of its answers were marked stale.
The next 197 queries of `mixed` were all fresh, with a median of 0.16 s and a p99 of 4.5 s. No query failed, and the oracle agreed with the 71 answers that it compared.

```sh
bin/carpool train
python3 bench/overload/many_sites.py --directory cluster --data data --sites 640 --burst-size 200 --duration 60 --without-bursts --sample 0.1
```

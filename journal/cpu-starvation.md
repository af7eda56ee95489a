# Slow is not dead

## Problem

With 40 sites, 3 hubs and 3 coordinators on 2 cores, a cold burst of 800 queries had one answer after 400 s, and 13 leader terms ended. Fixed timeouts took slow nodes for dead ones, and each such event discarded work. Longer timeouts help there, but delay every real failover.

## Design

`CpuStarvation` reads each thread's run-queue delay from `/proc/self/task/*/schedstat`. A pause, a partition and a stalled disk add none, so they are detected as quickly as before. A starved node announces a factor on each connection, and both ends extend their timeouts by it.

- Ratis's timers are fixed, so `ElectionTimer` withholds pre-votes and excuses slow followers.
- A starved merge hub answers with a marked age instead of asking for a run at a newer version.
- Constant folding counts CPU time. On the wall clock, it had failed an ordinary query with 54001.

## Runs

`starvation.py`, one run each. Other builds and tests used the same cores during most of each run, at load averages of 120 to 340. The nodes so had fewer cores than listed, and the rows cannot be compared closely.

| Build | Cores | Answered | Stale | CPU, s | Ended terms | Failed hubs | Reruns | Failed attempts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| With the factor | 4 | 10% in 201 s, all in 237 s | 575 | 882 | 0 | 1 | 340 | 437 |
| With the factor | 2 | 67 in 300 s; stopped | | | 2 | 0 | | |
| Also without reruns | 4 | 10% in 208 s, all in 274 s | 504 | 1,033 | 1 | 4 | 0 | 2,015 |
| Also without reruns | 2 | None in 134 s; stopped | | | 1 | 1 | | |

Both complete runs answered every query, and passed the history check. Progress is not steady, and no run on 2 cores was completed, so the ratio of CPU times is unknown.

## What failed, and what remains

- **Reruns were not why answers come late.** That was the guess, and removing them changed nothing. A chain-wide query needs the slowest of 40 sites, and the failed hubs restarted most attempts.
- **The factor understates a handler's delay.** It measures the share of a core that the whole process gets, while a heartbeat queues behind the hub's other virtual threads. The one failure whose log was kept was such a heartbeat. A call now gets the full 16 periods while either end is starved, and the pings still detect a silent peer. This came after the runs, and is not measured.
- **A short burst on a node's own cores counted as starvation.** The waits of all threads were summed, and divided by the run time of a mostly idle sample. 20 threads that woke together every 500 ms for 3 ms each, on two cores of their own, got a factor of 4. A real hub whose two cores were shared only with a build had 2 or 4 for about 45 of 100 s of bursts, with which its pause takes 4 to 8 s to detect. A thread's wait now counts only if it exceeds the run time of the whole process in that sample, which it cannot on cores of its own. The 20 threads now get 1, and so would every sample of that hub. The runs above were not repeated.
- **Ratis ends a term after a pause of 1.8 s**, which its own monitor measures on the wall clock. The same setting delays a deposed leader's candidacy, so raising it slows some failovers. This is open.
- **A TLS handshake times out after 10 s**, whatever the factor.
- **Idle costs dominate.** On 2 cores, the sites' scans and workers got about 36 CPU-seconds in the burst's first 110 s. The rest went to compilation, commits, timers and event loops, whose cost grows with the run's length. The sampler itself took about 4% of a site's samples in a profile.

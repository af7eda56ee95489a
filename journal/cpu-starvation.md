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
- **Ratis ends a term after a pause of 1.8 s**, which its own monitor measures on the wall clock. The same setting delays a deposed leader's candidacy, so raising it slows some failovers. The monitor is now off, and a [starved leader](bugs/starved_leader_steps_down.md) keeps its term.
- **A TLS handshake timed out after 10 s**, whatever the factor. Between nodes, it now scales.
- **Idle costs dominate.** On 2 cores, the sites' scans and workers got about 36 CPU-seconds in the burst's first 110 s. The rest went to compilation, commits, timers and event loops, whose cost grows with the run's length. The sampler itself took about 4% of a site's samples in a profile.

## Finding where the burst waits

A temporary trace of each window, fragment, request and scan, and dumps of the virtual threads, replaced the guesses. One run each, on a busy machine. Each row adds to the one above, and other work on the sites and the planner was merged between them.

| Change | Cores | 10%, 30%, 50%, 100% answered, s | CPU, s | Ended terms | Failed hubs | Failed attempts |
| --- | --- | --- | --- | --- | --- | --- |
| Before, from the table above | 4 | 208, 256, 260, 274 | 1,033 | 1 | 4 | 2,015 |
| A common order at sites; no step-down by the pause monitor | 4 | 109, 138, 153, 173 | 676 | 0 | 0 | 480 |
| No monitor for each read and task; longer windows at a starved leader | 4 | 71, 114, 123, 153 | 610 | 0 | 0 | 1,812 |
| Any byte answers a probe | 2 | 153, 409, 427, 471 | 945 | 1 | 0 | 1,303 |
| The wait for reference changes is extended when it ends; no lock to confirm the catalog | 4 | 78, 115, 145, 165 | 656 | 0 | 0 | 0 |

The first row ran on a much busier machine, so its times do not compare. Over 700 answers of each later run were marked stale. The roofline of steady progress is 10% of the answers in each tenth of the time, and that of CPU time is the unconfined run's.

- **The sites' order was the wrong guess here.** Their queues were nearly empty: a scan waited 0.1 s at the median, and a fetch took 2 s, but a fragment waited 44 s for its sites.
- **Monitors reorder virtual threads.** Those that block on one resume singly, and each goes behind all runnable work. Up to 129 waited for `SiteChannel.isConnected`, which every read and heartbeat calls for every site, and nearly every chain-wide query had a thread in such a queue. Without that lock, and with an inbox in `FairExecutor`, the fragment's 44 s became 11 s.
- **Failed attempts came from site 0.** The history of the run on 2 cores names no other awaited site. A hub gave up on reference changes after a fixed 5 s. Multiplying that by the factor failed, since a hub is idle, with a factor of 1, until the window arrives. The probe had been suspected first; its change is covered by a test, but its gain was not isolated.
- **Ratis reads one property for two purposes.** Its pause monitor now gets an endless value, and its division the short one. The term on 2 cores ended in another way: the leader's own check of its followers ran before `excuseSlowFollowers` did. Ratis casts the follower's record to its own class, so that cannot be wrapped. [Wrapping its appender](bugs/starved_leader_steps_down.md) fixed it later.
- **The leader is the next limit.** It gets one process's share of the cores, so it dispatched the burst over 100 s on 4 cores, and its windows were 50 s apart on 2. Meanwhile the clients repeat their submissions, and each repetition needs a round trip of the log.
- **The target of 1.2 is missed.** The run on 2 cores took 1.44 times the CPU time of the last row, whose build is later. Compilation, commits and timers grow with a run's length.

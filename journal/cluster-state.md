# The control plane grows with changes

## Problem

Each heartbeat recomputed the assignment of all sites, compared all pairs of hubs and rebuilt the status, on the scheduler's thread. A second loop polled inventories.
With 3,000 sites and 100 hubs that answer in process, that cost 1,460 µs a heartbeat. The thread was 46% busy without a query, and managed 314 of the 500 heartbeats a second.

The last commit with those pollers is c0f6be06.

## Decision

A controller thread publishes immutable snapshots, and only when its inputs differ. Heartbeats go out in rounds, and announce inventory changes by a tag.
In `bench-leader`, a profile of the idle leader has 33 µs a heartbeat on the controller's thread and 23 µs on the scheduler's, with the submission of the RPC, and with 30 sites changing state every 5 s.

| Option | Outcome |
| --- | --- |
| The inventory inside the heartbeat's reply | Rejected. A first listing can have megabytes, and would make a healthy hub look slow. |
| Only the changed link counters | Rejected. Under load all change, and a hub's 60 sites take about 1 kB. |
| Heartbeats that continue while the scheduler is stalled | Rejected. Nothing would act on their outcome, and a stuck scheduler would keep its windows open. |
| Commit marks, users and topology inside the heartbeat | Not done. Followers need those calls too, and a less frequent commit mark weakens the detection of rollbacks. They are 1,900 of the leader's 2,400 calls a second, and most of its idle CPU time. |

## Measurements

`bench-leader --duration 20`, SIMULATED hubs and sites. Three coordinators, the 100 hubs and the client shared 4 cores of a machine with a load average of 60, so only the CPU times mean much. One run.

| Phase | Leader | Median, p99 | Slowest window's planning |
| --- | --- | --- | --- |
| Idle | 0.28 cores | | |
| 250,000 queries an hour | 1.37 cores | 0.12 s, 0.44 s | 0.16 s |
| First burst of 10,000 | 66 CPU-s | 39 s, 49 s | 3.0 s |
| The same burst again | 16 CPU-s | 4.5 s, 8.1 s | 0.37 s |
| Killed leader | | 1.7 s | |

Two earlier runs, with a colder JVM, had 0.44 and 0.50 cores idle, and 1.48 and 1.57 at the steady rate. In their profile, the JIT took 31% of the steady phase, the planner's warm-up 11%, and the compilation of SQL a quarter of a first burst.
During the warm-up of the starved JVMs, one run changed its leader, and another declared 84 healthy hubs failed. Slow still counts as dead.

The planner spent 70% of its time on the held columns of 100 hubs, so the controller now merges equal ones. That gain was not measured by itself.

## What nearly went wrong

- A snapshot and the reply that caused it were separate tasks at first. A hub could then get work before the scheduler had its latest commit and copy order. They are now one task.
- A topology that passed through the controller first would leave a new site out of the assignment for a moment. The scheduler applies it at once.
- Rounds made an old and a new leader's heartbeats coincide, which exposed [deposed_leader_reassigns_sites](bugs/deposed_leader_reassigns_sites.md).

# The baseline

The tag `baseline` is commit 7fbbda2. It is the first commit with which the whole job was measured after the fix for
wrong sums under concurrent writes (472dfd2). docs/performance.md gives the hardware and the commands.

A cold burst of 2,000 distinct queries over 64 shaped sites that keep committing. All 2,000 answers of each run equal the
oracle's. The first run of each mode is from about 15 minutes of commits earlier, before that fix; in the second, the
three clusters were up on the same machines at once and were queried in turn.

| Mode | Commit | Bytes | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| `none` | e2a50d8 | 59,256,751 | 25.0 s | 43.4 s | 43.9 s |
| `none` | 7fbbda2 | 60,089,631 | 23.2 s | 41.2 s | 42.0 s |
| `window` | e2a50d8 | 51,468,491 | 18.9 s | 31.4 s | 32.0 s |
| `window` | 7fbbda2 | 51,798,311 | 22.4 s | 41.1 s | 41.8 s |
| `full` | e2a50d8 | 52,974,761 | 23.8 s | 38.3 s | 38.6 s |
| `full` | 7fbbda2 | 51,456,398 | 21.6 s | 35.1 s | 35.4 s |

Each burst was answered at one version, chosen before most of the 150 to 220 commits that ran beside it.

## What the runs showed

- A burst does not form one window. `full` saw 5 and 42 windows, since a window closes after a short gap or 1 s.
- The planner's warm-up, added between the two commits, did not lower the slowest `planning_ms` (4.6 s, then 5.0 s in
  `full`). `none`, which does not search, has 3.6 to 6.2 s, so most of it is elsewhere: probably the first copy of the
  reference tables and the site filters. That was not profiled, and the warm-up's own gain is unproven.
- The first 8-hour replay, at 20 times the real rate, was refused 6,714 times during its cold start, so it was discarded.
- The second had stores of 2 cores, which saturated. By the fifth hour 1,665 queries had no answer, nearly all through the
  300 s timeout, while others kept finishing. Some scans seem to starve when a site is out of CPU. It was stopped,
  and the run with 8-core stores replaced it.
- An hour of the standard templates cost 87 MB before the changes in rent-or-buy.md.

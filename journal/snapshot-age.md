# The age of a snapshot

## Problem

At 640 sites the p99 of the snapshot's age was 40 s, against a target of 15 s. An age has three terms: the interval of 10 s, the
announcement of the next version, of up to 4 s, and the query's own wait. Waits of over 20 s were most of the 40 s. With waits of 2 s,
the other two terms could still give 16 s, and hubs now maintain their aggregates within the announcement.

## Options

| Option | Age when a query starts, at most | Cost | Verdict |
| --- | --- | --- | --- |
| An interval of 8 s | 12 s | A quarter more versions, always: confirmations on every link, maintenance and diffs | Not built |
| Waiting only 2 s for an announcement | 12 s | Queries wait for sites and for maintenance | Not built |
| **Announcing earlier by what the last announcement took beyond 2 s** | 12 s | None while announcements take 2 s, and a quarter more versions at 4 s. An empty confirmation takes 117 bytes, so that is 11 kB for each site and hour, plus the diffs of aggregates that need them. | Chosen |
| Running a query again once its snapshot is 15 s old, instead of 45 s | | A second evaluation and a diff for most queries of a cold burst, which is short of CPU time already | Not built |

## Result

In the simulation with one site that never confirms in time, the oldest answer fell from about 14 s to under 12.3 s. The first slow announcement
is not foreseen. Nothing was measured at 640 sites.

`bench-shard` with 3 small stores, before this change and on an overloaded machine, had a p99 of 10.8 to 11.6 s in later bursts. Its announcements
are fast. A cold burst's answers are as old as their waits, there 12 to 28 s, and can alone put the p99 of a whole run above 15 s.

## At 640 sites: what delays a version

The run at 637f7933 had a p99 of 26 s from minute 15 to 32. Its history gives each answer's version and wait, and so the terms of its age:

| Answers | Age at submission: median, p99 | Wait, p99 | Age, p99 |
| --- | --- | --- | --- |
| Cold burst | 0.1, 0.7 | 63 | 45, where queries run again |
| Minutes 15 to 30, between bursts | 7.3, 13.4 | 4.1 | 14.3 |
| Second burst | 13.0, 13.6 | 18.8 | 31.6 |
| Third burst | 11.2, 11.8 | 9.6 | 20.8 |
| Fourth burst | 5.2, 11.5 | 4.9 | 12.0 |

- **The miss is the wait.** No version was in use for more than 14 s. The second and third bursts happened to begin at the end of one.
- **Announcements took either 1 to 2 s, or the whole 4 s.** A hub spent 18% of its time between bursts on correcting aggregates for moved products, all of it within announcements.
  One move cost a hub of 32 stores 19 CPU-seconds. The history does not name the commits, so that the slow announcements are those with a move is inferred from the profiles.
- **The lead time came one version late.** It followed the last announcement, so the gaps alternated between 8 and 10 s, and the long gap often preceded the slow announcement.

| Option | Longest use of a version | Cost | Verdict |
| --- | --- | --- | --- |
| The lead time of the slowest recent announcement | 12 s | Every gap is 8 s instead of about 9: an eighth more confirmations | Not built |
| Moving on after 12 s, whatever the hubs have done | 12 s | A burst would correct the aggregates itself | Not built |
| **One lead time for announcements with a commit of site 0, and one for the others** | 12 s | 8 bytes in a heartbeat reply. Site 0 reports its commits anyway, and each slow announcement still causes one early one. | Chosen |
| A diff for each answer whose transfers took over 15 s | | Bytes on every link, for most of a cold burst | Not built |

In the simulation, where every third version has a move, no answer after the first move is older than 12.5 s, and two of three gaps remain 10 s. The test fails without the change.
A commit in the last 2 s before an announcement gets less lead time, and so does the first one of a leader's term. Nothing was measured at 640 sites.
A checked `bench-shard` run with two hubs and three small stores, whose announcements are fast, had a p99 of 10.2 to 10.4 s between bursts.

The roofline at one version in 10 s is an age of 10 s plus the fastest announcement, about 1 s, plus the wait. The bound is now 1 s above it, so the target needs waits under 3 s.
A cold burst cannot meet it without more bytes: a cell describes the version at which its transfer began, so the answer is as old as its wait.

# Queries while a site is offline

## Problem

At 640 sites, some site is offline about half of the time. Each chain-wide query then ran at the newest version on all hubs, failed, and ran
again at an older one. Past 60 s its answer was stale, which PostgreSQL clients get as an error.

## The version

| Option | Verdict |
| --- | --- |
| Remember the version that a failure reported | Not built. A burst would still fail once as a whole. |
| Ask the site's hub for each fragment | Not built. It is exact, but needs the plan first, and a round trip for each new fragment. |
| **Heartbeats report the head version of each unavailable site** | Chosen. It is exact for columns and for aggregates that the change log maintains. |

The leader makes up the failure that the hub would have sent, so the rules for brief outages and `min_version` stay in one place. An
aggregate that needs diffs can be older than the head version, and then still costs a failed attempt. A query of which the hubs lack
the site's data now makes its other transfers at the head version, and then waits as before.

## Long and overlapping outages

Reading the code for an outage of a week showed five limits:

| Limit | Change |
| --- | --- |
| Sites kept 12 hours of history. | They keep 8 days. Replaced rows are in tables of their own, so current scans do not pay. Telling sites the oldest needed version was rejected: an offline site needs its history most, and hears nothing. |
| A hub trimmed its logs after an hour, and its reference tables after a day, unless a query had read the old version in the last 30 s. A second offline site then lacked it. | Heartbeats name the offline sites' versions, and both periods count back from the oldest. |
| After 512 versions, each new one evicted the old version's confirmation, so the next query asked every site again. | The old versions that were confirmed again stay. |
| Each append to a log discarded the rows that lead back to the old version. | They are inherited if they were used. |
| Queries ran only at the old version, so a site that went offline meanwhile had its aggregates only at that version. With one outage always open, they could fall behind without limit. | Checkpoints |

A *checkpoint* is the first announced version of each minute. A hub repeats a read of an old version there, at its connected sites, which costs
at most the diff that the query would have cost without an outage. It keeps the last two checkpoints before each outage.

| Rejected | Why |
| --- | --- |
| Running the query again at the leader, without the offline sites | It also costs the evaluation and the merge, and its sites differ with each outage. |
| Keeping every diff of every aggregate | A week has 60,000 versions, and only the queries' groups tell which of them may be merged. |
| Checkpoints for all aggregates, also without an outage | An aggregate that is read once would cost bytes for ever. |

The first test of overlapping outages passed without checkpoints. An attempt that fails at the offline site still updates the connected ones, so
three sites fell behind by only two outages.

## The start of an outage

With two stores offline in turn, the waits came at each outage's start. Queries moved to the next version 4 s after its announcement, and the
hub needed 5 s to give up on the site, so queries with `exclude` waited up to 2.8 s. Later, the site's last version passed 30 s before the outage had
lasted 20 s, so the others waited up to 5.5 s for a possible restart.

Hubs now report a site while they probe it, and queries keep their version for up to 7 s. A last version of up to 40 s is taken without a wait.
The cost is answers of up to 17 s while any site is silent, and 20 s instead of 30 for a query at a last version to finish before it is stale.

| Seconds, one run each | Before | After |
| --- | --- | --- |
| Recurring queries: normal p99 | 0.060 | 0.049 |
| Their p99 and longest wait during outages | 0.44, 5.5 | 0.13, 0.27 |
| p99 with `exclude` | 2.35 | 0.084 |

That still misses twice the normal p99. About half of the slowest queries came 3 s after a site's return, when the common version moves; the others
waited for their acknowledgement. Hubs that hold only aggregates gain nothing, since a query fetches its own diff and so meets the silent site. That run's p99 was 1.9 s, while builds shared its cores.

### Prefetched diffs

`AggregatePrefetcher` fetches a diff at the announcement if its aggregate was read in three of the last four versions. That costs at most a third more diffs of those aggregates, and two after their last read.
A panel that refreshes less often than every 13 s gains nothing: its diff would mostly be wasted. The roofline is the normal p99.

| `rolling-outage-aggregates`, one run each at a load average of 120 to 180, s | Without | With |
| --- | --- | --- |
| Recurring queries: normal p99; during outages | 0.53; 0.82 | 0.40; 0.47 |
| p99 with `exclude` | 5.0 | 0.45 |

The load raised the normal p99, so these ratios under 2 prove little. Both runs missed the limit of 180 s on an answer's age, with 234 and 246 s, for one of 60 panels.
It selects stores by an attribute that the writer reassigns. An offline store had probably joined that set after the last read of its aggregate, which was not confirmed.

## Leaving sites out

The excluded sites are a property of the snapshot, like its version, and not only those that the query selects. A transaction needs the whole
set for its later queries, and a key query can read other sites than its query. The cost is a warning on answers that would not have read
those sites.

The set is part of an attempt's key, of the cached days, of a handover and of the outcome, from which a lost result is recomputed. It is chosen
together with the version, so that keys and rows never come from different sets.

A query that names no table may exclude sites even under a user's default. Otherwise a driver's `SELECT 1` would fix a repeatable-read
transaction on a snapshot that waits for the offline site.

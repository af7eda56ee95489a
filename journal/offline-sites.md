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

## Leaving sites out

The excluded sites are a property of the snapshot, like its version, and not only those that the query selects. A transaction needs the whole
set for its later queries, and a key query can read other sites than its query. The cost is a warning on answers that would not have read
those sites.

The set is part of an attempt's key, of the cached days, of a handover and of the outcome, from which a lost result is recomputed. It is chosen
together with the version, so that keys and rows never come from different sets.

A query that names no table may exclude sites even under a user's default. Otherwise a driver's `SELECT 1` would fix a repeatable-read
transaction on a snapshot that waits for the offline site.

# The version of a change

## Problem

A commit to a saved table, a replaced definition and a new set of sites all got the version after the latest answer. That needed no clock, and was right while only answered versions could be read again.
`as_of_version` takes any instant, and on a quiet cluster the latest answer is hours old. So the state before an accidental `DELETE` lacked the deleted rows.

## Options

| Option | Verdict |
| --- | --- |
| Keep the version, store the time beside it, and fail with 72000 between the two | Not built. The instant before a mistake is the one that users ask for. |
| The clock of the session's coordinator | Not built. Only the leader can compare its clock with the hubs' and the sites', and one fast clock would make the table unreadable in joins. |
| Round the time up to a second, so that quick commits share a version | Not built. An instant just after a commit would lack it. |
| **The leader dates every entry, and a change takes that time** | Chosen. No command needed a new field, and entries without a time replay as before. |

`LogClock` gives the leader's wall clock unless that is over `query.max_clock_skew_s` ahead of the cluster's time, or behind it. A new leader has no hub's report for about 200 ms, which is exactly when the
commits that waited for the election arrive. So followers take the cluster's time from the entries that they apply.

## What it forced

Commits without an answer between them used to share a version, so a row-by-row load added few revisions. Now each adds one, and the limit of 64 would have failed a running query within a second.
A revision therefore stores only its difference from the next, and the limit is 100,000 for all tables together. The table with the most loses its oldest first.

## What remains

A leader that has just started with a clock far ahead, and has seen neither a hub nor another leader's entry, dates a change by that clock.

# Following a database without one table

## Problem

A site confirmed a version only if every table equalled PostgreSQL's. One table that it could not read therefore stalled all, for as long as a nightly job
held its lock. Five causes did that: a repair's lock, the expression of a generated column, the lookup of its value, an open transaction on a formerly absent table, and a pending `DETACH PARTITION`.

## Options

| Option | Verdict |
| --- | --- |
| Refuse the table's queries, and read it again afterwards | Rejected. It starts a new incarnation, so the store crosses its link again. A dense store's sales take 14 minutes to read. |
| Mark the table as pending, like an added column | Rejected. A hub that holds one of its columns then cannot advance the site, and the table's past versions end. |
| Keep applying its changes, and repair later | Rejected on paper. A change may need a row that the repair has not read yet, and each such case ends in a complete read. |
| **Leave the table out, and keep its changes in the slot** | Chosen. To that table, the site was offline, which every repair already handles. |

## Design

- A lock timeout ends the session. `TableBlock` names the tables and the transactions that block them, and the next sessions leave those tables out.
- The position keeps such a table's fingerprint and LSN, and the slot is not confirmed, also at a clean stop.
- Once those transactions have ended, the site restarts its stream. It takes that table's changes from the repeated transactions, and commits them with the repair.
- `MergeIntervals.byTable` makes the versions in between unreadable for that table alone. While the interval lasts, a hub treats the site as unavailable to the table's queries, and offers them the version before it. Hubs keep what they hold.
- Each end of the interval is an empty commit. Without the first, the version before it would count as current.

## Cost

The slot retains WAL as in a stall, and each restart of the stream decodes it again. Finding the block takes 0.5 s, or 2 s for a lookup, and its end is noticed at the next heartbeat.
Every table that is locked exclusively at that moment is suspended, even if the site did not need its lock.
A new copy still waits for every lock.

On real processes, a partition was truncated and then locked, and the site was killed during the lock. Queries of another table stayed exact and fresh, and those of the locked one got its last version or waited.

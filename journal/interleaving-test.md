# A seeded test of interleaved transactions

The tests of saved tables ran one feature at a time, so they missed bugs that need two. `SavedTableInterleavingTest` runs random histories of five
connections at three coordinators, and compares every outcome with a model.

## Decisions

- **A model, not PostgreSQL.** PostgreSQL's writers wait for locks, so it cannot run the same interleaving. The model is a list of committed states.
  It permits 40001 only for the [documented conflicts](../docs/saved-tables.md#conflicts), and requires a failure where a commit would lose a row or a key.
- **One statement at a time, not threads.** A seed then fixes the history. The one overlap is a `COMMIT` that the test's scheduler runs inside another connection's query.
  That query may have the state before or after the commit, but no mixture.
- **Followers catch up after each commit,** since no seed determines their lag. `FollowerReadTest` covers that.

It has no views, temporary tables, faults or real sites.

## What it found

On 4b4bc3cf, each of the seeds 0 to 39 fails. A history ends at its first wrong outcome, so frequent bugs hide others. These were traced:

| Seeds | Outcome | Bug |
| --- | --- | --- |
| 5, 25 | A `REPEATABLE READ` or `SERIALIZABLE` transaction lacks a row from before its `BEGIN`. | `repeatable_read_misses_commit` |
| 17 | After a swap, a transaction sees the new name with no rows. | The cause of `table_swap_mixes_snapshots` |
| 1 | A transaction's swap commits on top of another's, which its snapshot lacks. | The same |
| 8, 29 | A `SERIALIZABLE` transaction commits although a table that it read was written or dropped. | W23 |
| 6, 37 | A past instant has other rows than it had. | `past_instant_shows_later_changes` |

On 49783209, 6 of the seeds 0 to 19 failed through one new bug: a transaction's snapshot had a swap that committed during its first query. ded4d351 fixed it.

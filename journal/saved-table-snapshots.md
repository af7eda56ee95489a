# One snapshot for the saved relations of a statement

These options were argued, not measured.

## A commit below a running query's version

The leader chooses a query's version after its admission, so a commit can land between the two. New rows are easy: the log gives them to the query, and runs it again. It cannot do that for new definitions or a transaction's own changes.

| Option | Problem |
| --- | --- |
| Resolve the names again in the log | It needs the session's path, rights and temporary relations, and the query may no longer compile. |
| Fail with 40001, and let the gateway submit again | An HTTP client already has the query's id, and a slow query starves under repeated swaps. |
| **Run again just below the commit** | Chosen. The namespace is right there, and one repetition is final. |

## The names of a repeatable-read transaction

| Option | Problem |
| --- | --- |
| The latest, as in PostgreSQL | PostgreSQL's readers lock their tables. Without locks, a swap shows an empty table beside old rows. |
| Those at the snapshot version | During an outage, that version can be hours old, and newer views would be missing. |
| **The log's state at the first statement** | Chosen. It is immutable, so the session holds a reference. |

An old definition must not keep rights, so only an owner reads a relation that was since replaced, moved or dropped. A first query that waits long should not become stale because of some commit, so it moves like any other query. If commits lie below its version, a relation that was redefined while it ran gives 40001.

## Commits at several coordinators

| Option | Problem |
| --- | --- |
| The log checks only the changed relations | Dependencies, owners, counts and quotas span relations. A file is kept until the log passes the version that its commit expects, which would no longer bound the commit. Writers of one table would still starve. |
| Cheaper attempts alone | A follower in another zone still loses every race. |
| **A lock with a lease at the leader, with the slow work before it** | Chosen. The log's check stays, so the lock affects only progress. |

## Duplicate keys of earlier releases

Dropping the key or a row would change the user's data. A verdict in the log would need a command, and would not cover past versions. So each coordinator checks the revision that a query reads, and remembers the result in memory.

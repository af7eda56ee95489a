# Roles, grants and views with their owner's rights

## Where roles live

| Option | Verdict |
| --- | --- |
| In the list of users | Rejected. Every `GRANT` would send that list to all sites, and `cluster apply` replaces it. |
| An access list on each view and table | Rejected. It follows renames for free, but `DROP ROLE`, a restore and a role's rights would each search every object. |
| A state of its own in the query log, with grants by object id | Chosen. One command commits it together with a transaction's views. |

A restore must not bring back a right. Each grant has a random serial, and `REVOKE` adds its digest to the [revocations](revocation.md) that the sites already keep. That costs 75 bytes at every node and one exchange with each site, for ever, so an analyst's revocations are bounded. A digest for each grantor and hour would have been smaller, but misses a backup from within that hour.

## Sites

| Option | Verdict |
| --- | --- |
| Sites as a privilege of their own | Rejected. `GRANT SELECT ON sales` alone would show no row, unlike in PostgreSQL. |
| A user's sites are the union of its roles' limits | Rejected. Revoking its only limited role would widen it to all sites. |
| A limit applies along each chain of memberships | Chosen. A revocation never gives a site that was not granted. |

Tables can therefore have different sites in one query, as they do under a granted view. The restriction after decomposition [stays](access-control.md) for the union of them, and only a narrower table gets a filter in the binder. A query of a role with one set of sites compiles exactly as a user's did, and shares its cache entries.

## The barrier

Hiding error texts is not enough: `WHERE 1 / (secret - 5) = 0` tells by failing. The existing fence of `MATERIALIZED` stays only below a failing condition and above a join, which keeps answers right, but a shared transfer can still evaluate a measure on another site's rows. A barrier that always stays would transfer raw rows for `SELECT sum(x) FROM view`. So it stays if anything above it can fail, including sums of floats, scalar subqueries and table functions, and conditions that cannot fail are copied below it. The rule ignores which columns an expression reads, because a join's equalities carry a predicate from one table to another.

`EXPLAIN` is withheld whole. Its sites, dates and sizes all derive from the view's filter.

## Two escalations found while designing

- An owner's view reads another analyst's view. If the inner one ran with the outer owner's rights, its owner could replace it with any query. It runs with the reader's.
- A user limited to one site is a member of an unlimited role. As that role it could create a view and grant it to itself. A narrower member is no owner of views.

## Revocation of stored results

Users have one first readable query id. Raising it at every `REVOKE` would let any analyst fail everybody's running queries, by revoking a view from `PUBLIC`, and would fail a BI account's queries for all viewers whenever one lost a right. A finished query therefore records its role and the granted objects that it read, and only if there are any.

## LDAP

The JDK's client takes a socket factory for `ldaps://` only as a class name, so a CA file needs global state. UnboundID's SDK takes an object, escapes filters and normalizes names. The directory ignores case, so `MARIA` would have been a second role beside a disabled `maria`; the name must match exactly.

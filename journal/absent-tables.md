# Declared absences

A PostgreSQL site cannot tell a table that its store never had from one [under another name](bugs/missing_table_counts_as_empty.md).
The operator therefore declares the first kind. Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What fails? | The queries that need the name. The status `MISSING` existed, and starts a new incarnation, so hubs discard partial data. A dropped table now gets it too. | Stalling the site makes every chain-wide query stale. |
| When does an upgraded site revoke? | At its start, from the stored position | At its first connection: it would serve partial versions while its database is down. |
| Where is the declaration? | In `node.json`, which the site rewrites on `PUT /v1/absent_tables` | A restart of every site on a copied file. An override file, which cannot tell a removed setting from one that was never set. The catalog, whose every change reconnects all sites. |
| How long is an addition exempt? | Until the database has had it once, at most `schema.rollout_timeout_s`, and only at sites that existed before it | Without a limit, a misnamed added table is empty for ever. Until the next schema change: rollouts overlap. |
| What does a declared column read? | Its default, or NULL. A `NOT NULL` column without a default still fails. | NULL in a column that the catalog shows as `NOT NULL` |

The awaited additions are in a file beside the marker, so a lost data directory does not end a rollout. A lost machine does, and
so does a clock that is 30 days ahead; both give errors, not partial answers. An upgrade starts the timeout anew, since earlier
releases did not record when a site learned of an addition.

`cluster up` no longer refuses a missing column without a default. It warns, like for every other absence, so that one command
can list them all.

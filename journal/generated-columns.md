# Generated columns and unlogged tables

A plain `pg_dump --schema-only` of a till database parsed, but its sites refused to start: PostgreSQL 15 replicates neither
generated columns nor unlogged tables. A line total or a business date is often generated, so excluding it loses the
columns that analysts need most.

| Option | Outcome |
| --- | --- |
| Evaluate the expression with Carpool's compiler | Not built. It lacks the store's own functions and collations, and the inputs may be undeclared columns. |
| Read the value from the table by key | Not built. The row may have changed again, so a version would mix two states. |
| Have PostgreSQL evaluate the expression on the streamed values | Chosen. The expression is immutable, so the result is the stored value. It costs one round trip for each changed row; the throughput is not measured. |

The stream omits an unchanged TOAST value. If every input is omitted, the generated value is unchanged too. If only some
are, the site reads the table again.

An unlogged table stays in the catalog, since an embedded site can hold it and another store may log it. Its site refuses
the queries that read it, so it is never taken for empty.

Two first attempts failed on a running cluster:

- A repair verified the catalog by reading only the followed tables. The unlogged ones then differed, and the session restarted for ever. `SourceCatalog.readUnchanged` now reads the same declarations again.
- Every failed expression caused a repair. A user without `USAGE` on a function's schema got right answers, but read the whole table after each change. That is now a stall that names the privilege.

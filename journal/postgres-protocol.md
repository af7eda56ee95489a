# The PostgreSQL protocol and catalog

## Problem

BI tools browse the schema with queries on `pg_catalog` that Carpool's compiler does not accept, and that must not reach the sites. Drivers switch to binary formats after a few executions. A slow client must not hold up others.

## Catalog options

| Option | Outcome |
| --- | --- |
| A real, empty PostgreSQL beside each coordinator | Not built: exact, but a second server to install and supervise. The tests use one as the oracle instead. |
| DuckDB's own `pg_catalog` | Not built: it describes DuckDB's tables and types, and the user's tables would have to exist, empty, where a misrouted query could read them. |
| Recognizing each client's queries by their text | Not built: it breaks with every client version. |
| Tables with PostgreSQL's columns in a private DuckDB, macros for its functions, and a token-level translation | Chosen first: thirteen psql commands printed exactly what PostgreSQL 15 prints. Replaced because expressions had DuckDB's semantics; see [catalog-queries.md](catalog-queries.md). |

What the clients taught us:

- SQLAlchemy puts `= ANY(array)` in an outer join's condition. DuckDB turns it into a subquery and refuses that, so the translator writes an operator macro.
- Grafana calls the scalar function `string_to_array` in `FROM`.
- pgjdbc's `getSQLKeywords` does not expect an empty `pg_get_keywords()`.
- SQLAlchemy 2.0 needs `pg_opclass`; 1.4 does not.

SQLAlchemy 1.4 and 2.0 reflect the schema. Superset 4.1.2, driven through its REST API, connected, listed the tables, created a dataset, and saved and ran a weekly top-3 series chart. Metabase, Tableau, Power BI and DBeaver were not run.

## Connections

Each connection is a virtual thread on a blocking socket, so back-pressure is the blocked write, and a session holds one result page. With 20 clients that did not read their 200,000 rows, another client's count took 47 ms.

Wrong guess: that peeking at one byte detects a closed connection. pgjdbc sends Sync with Execute, so that byte is always there. The check reads ahead up to 4 kB.

Values are text everywhere inside Carpool, and are converted to binary at the socket with the compiler's own parsers. psycopg read 200,000 rows of four columns in 4.0 s as text, and then in 3.0 s as binary.

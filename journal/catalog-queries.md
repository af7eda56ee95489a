# Catalog queries and types held as text

## Problem

A query that named `current_user` or a catalog table was translated token by token and ran with DuckDB's semantics: `1/0` was NULL, and `1.23456::numeric` was 1.235.

## Options

| Option | Result |
| --- | --- |
| Compile only the queries without tables | Not built. `relnatts / 7.0` would stay wrong. |
| Compile first, and translate on failure | Not built. It keeps two implementations, and the wrong one. |
| Compile every query, with the catalog's functions as SQL that the binder inlines | Chosen. A query on `information_schema.columns` takes 8 ms before and after. |

Clients needed few additions: `regclass` and its kin, `int2vector`, field selection, and several set-returning functions in a select list. The expected long tail did not appear: the first run failed 1 of 125 gateway tests. That failure was a general fault, in which DuckDB evaluated a skipped operand of `coalesce`.

`oid` is `integer`. That is not enough for asyncpg, whose type loading needs `oid[]`, and `set_config` beside another call. It therefore cannot read enums, or arrays for which it has no built-in codec.

## Enums, JSON, bytea and arrays

All are held as text, in PostgreSQL's syntax, so storage, transfers and the Java engines needed no new code. DuckDB's own types would each have needed a codec, and differ from PostgreSQL's in order and output. An enum groups and compares for equality by its label, and sorts by its position. A part of a normalized `jsonb` text is itself normalized, so `json` and `jsonb` share one implementation. The cost is one parse in Java for each row and operator, which has not been measured.

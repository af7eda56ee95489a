# Caching compilation

## Problem

Compilation took 45% of a coordinator's CPU time for distinct one-store queries. The cache was keyed by the text, and a query with
`current_date` by the microsecond of its submission, so it never hit.

A miss took 0.9 ms over 5,135 distinct `dashboards` queries: binding 29%, normalization 15%, and decomposition the rest. Its profile
is flat. No method but `SqlType.hashCode` had more than 3%.

## Options

| Option | Outcome |
| --- | --- |
| Replace literals in the text, and patch the compiled query | Not built. A literal decides types, folding and errors anywhere in the binder, so no rule says when the patch is right. |
| Compile with sentinel values, and compare two compilations | Not built. Two witnesses prove nothing about a third value, and a miss costs double. |
| Cache the decomposition of the normalized plan, without its date and site conditions | Chosen. |

The binder always runs, so privileges, views, parameters, time zones, `now()` and every error need no key. A query equals its
remainder on a database that holds only the selected rows, and restricting each fragment gives that database. That argument
does not depend on how the remainder is decomposed. A miss takes the same path as a hit, so the cache's content changes no plan.

The first version changed 52 of the 5,135 plans. They were right, but worse: a site finishes a distinct count only if it is the
only site. Queries with a distinct call now keep their site conditions. With that, all 5,135 plans, and the 2,238 of the hotel
workload, equal those of the whole query.

## Figures

Thread CPU time for each query, after warm-up, in one run:

| Queries | Before, ms | After, ms | Allocation before and after, kB |
| --- | --- | --- | --- |
| Distinct one-store queries | 0.55 | 0.20 | 438, 206 |
| 5,135 `dashboards` queries, from an empty cache | 0.9 to 1.1 | 0.85 | 795, 517 |

A third of the `dashboards` queries find their shape. Other conditions, such as a product category, stay in the key: the decomposition
draws conclusions from them, and taking them out would save at most 0.25 s of CPU time in a burst.

A query that reads only `current_date` is now cached by its text until the session's midnight.

The shapes take at most a quarter as many characters as the cache of texts.

## Later changes

| Change | One-store query, ms |
| --- | --- |
| Loops instead of one-step streams in the binder and the normalizer | 0.24 to 0.20, with the coordinator's inlining limits |
| Look the shape up before normalization too, if the conditions compare the date or site column with literals | 0.14 to 0.09, with the default limits |

The second cache holds at most a sixteenth as many characters as the cache of texts, and so does a cache of the descriptions of statements
with parameters. A `Parse` of such a statement took 0.2 ms.

# Checking the columnar engine for wrong answers

## Problem

Five wrong answers in the hubs' engine were found mostly by accident. Line coverage showed why: the differential test never
corrected a summary and never built a shared view, since its blocks were too small for either to be worth its cost.

## Comparison with PostgreSQL

A throwaway script sent random queries to a cluster of four sites, five at a time, while it committed inserts, updates, deletes
and reference changes. PostgreSQL 15 held every row with its range of versions, and answered at each snapshot's version. The
schema had 11 tables, and values such as -0, NaN, `24 hours`, the limits of `bigint`, and date keys beyond 32 bits.

| Run | Answers compared | Different |
| --- | --- | --- |
| `retention.materialization=always`, every merge partitioned | 9,347 | 0 |
| `adaptive` | 3,988 | 0 |
| `never` | 2,628 | 2, both valid: a group showed another scale of an equal `numeric` |
| About 1.5 million rows on two dates, and an undated table of 405,000 rows at one site | 791 | 0 |
| 11 hub kills, with `hub.pool_mib=48` | 1,605 | 0 |
| 15 schema changes | 3,694 | 5, in the sign of a zero |
| Distinct counts without SQL and Bloom-filtered joins, with 5 hub kills | 1,799 | 0 |

## Faults

| Fault | Found by | State |
| --- | --- | --- |
| A fragment in DuckDB failed if a segment without its columns had dates on both sides of those that it read. | Reading | Fixed |
| A replica of a reference table stored a run of `-0` as `0`. | Reading | Fixed |
| In a replica of a table without a key, removing `24 hours` could remove `1 day`. | Reading | Fixed for intervals; floats still match by equality |
| A checkpoint gives one sign to a float segment that has only zeros and NULLs. | The schema changes | **Open** |

The last one is DuckDB's constant compression, reproduced on version 1.5.6 alone. It overrides `USING COMPRESSION`, and
`disabled_compression_methods` refuses it. A fix needs another stored type for floats, and so a migration of every site.

## What the tests catch

Coverage was not enough either. Of 20 single-line mutations of cache keys and guards, at least 6 survived the first enlarged
random test. Each now has a small case of its own, and all 20 fail a test. Random reference changes were too rare to move a
product that holds a minimum, so one test moves products itself.

## Wrong guesses

- That the cache of residuals, whose key lacks site 0's incarnation, could go stale. A new incarnation's copy has a later base version.
- That the first differences of the enlarged test were faults. A subquery may return either of two equal keys, and the test's own
  change log had cancelled `0` against `-0`.

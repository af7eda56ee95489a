# Which of DuckDB's optimizer passes run

## Problem

`t + interval '1 month'` and `t + interval '30 days'` gave one value. DuckDB folds both constants, finds them equal, and merges the expressions. In a shared scan, one query's constant changed another query's answer.

The first guess was `common_subexpressions`. Disabling one pass at a time showed that filters, aggregates and windows merge such expressions too, the last two with no pass to disable. Only disabling `expression_rewriter`, which folds the constants, fixed all forms.

## Options

| Option | Result |
| --- | --- |
| Hide interval and `-0` literals from folding | Not built. Any constant expression can produce such a value. |
| Disable the passes with known faults | Not chosen. An upgrade would enable new passes, and several of the reports below concern passes that are new in 1.5. |
| An allowlist, in `Database.open` | Chosen: 11 of 33 passes. The compiler already folds constants, pushes filters and prunes columns. |

## Evidence

The reports come from a search of DuckDB's tracker and were read in excerpt. The search was not exhaustive, and the passes' source was not reviewed.

| Disabled | Evidence |
| --- | --- |
| `expression_rewriter` | The fault above. duckdb/duckdb#24368 (NULL folded to false), #19010 (a dropped cast). |
| `window_self_join` | Reproduced in 1.5.6 with a repeated partition key. #24302 (`random()` evaluated twice). |
| `top_n_window_elimination` | #22849, #24363, #24586 |
| `row_group_pruner` | #20823, #22656 |
| `common_subplan` | #21386 |
| `duplicate_groups` | #17175 |
| `statistics_propagation` | #20421. In the statements below it gained nothing that `join_filter_pushdown` does not. |
| `deliminator`, `unnest_rewriter` | They rewrite correlated plans, which [the compiler now removes](decorrelation.md). |
| The other 13 | Not needed. |

The kept passes rest on the differential tests.

| Kept | Reason and precaution |
| --- | --- |
| `filter_pushdown`, `join_order`, `build_side_probe_side`, `unused_columns`, `column_lifetime`, `cte_inlining` | Without them, joins are cross products and scans read every column. |
| `common_subexpressions`, `common_aggregate` | Templates repeat their arguments. The pass hoisted a failing operand out of `coalesce`, so such a call is wrapped in a `CASE`. |
| `in_clause`, `top_n` | Long lists, and limits without a full sort. |
| `join_filter_pushdown` | An upsert finds its old row through it. In 1.5.6 it still pushes keys below a `LIMIT`, so each limit is a materialized table. #22075 (a bloom filter over a grouped input, open) did not reproduce in 80 runs on 8 threads with synthetic data. |

## Cost

Milliseconds for one statement over 20 million rows: DuckDB 1.5.6, one thread, median of 3, load average 11. "Ten" is the allowlist without `join_filter_pushdown`. The last row ran in a noisier period; only its key join is an effect of the pass.

| Passes | By date | By date and product | With a lookup | 2,000 literals in `IN` | Join with 10 keys | Top 10 |
| --- | --- | --- | --- | --- | --- | --- |
| All | 39 | 278 | 227 | 23 | 2.0 | 78 |
| Ten | 35 | 278 | 314 | 114 | 121 | 148 |
| Ten and `expression_rewriter` | 48 | 290 | 328 | 20 | 122 | 154 |
| Ten and `statistics_propagation` | 42 | 277 | 304 | 118 | 2.6 | 141 |
| Ten and `join_filter_pushdown` | 50 | 368 | 395 | 168 | 2.3 | 213 |

A literal `IN` list no longer skips row groups, also with parameters or variables. So `TableWriter` relies on its join, which skips them for up to 2,048 keys.

A cold burst of 2,006 queries on four stores (`carpool replay --duration 2 --skip-check`, one coordinator and two hubs, 8 cores), in alternating runs at load averages of 82 to 222. The noise exceeds any difference.

| Passes | CPU seconds of all nodes | Elapsed seconds |
| --- | --- | --- |
| Allowlist | 314, 335, 411 | 45, 47, 59 |
| All | 331, 452 | 48, 64 |

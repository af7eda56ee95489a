# Exact top N in two rounds

**Problem.** `top_products` moved every product's total from every site to return 10 to 100 rows. It was the most
expensive template: 28 of 143 MB over 8 hours on 8 stores.

## How many groups a site must report

Measured first, in plain DuckDB on the 8 generated stores, with returns as negative amounts. The rows for 640 sites treat
each store's single days, or spans of 5 days, as sites, so they have the noise of 640 sites but the tastes of 8. Each
entry is the number of candidates for the second round; "fails" means that an unreported group could still qualify.

| Sites and dates | Groups a site | N = 10, k = 26 / 36 / 62 | N = 50, k = 66 / 116 / 182 | N = 100, k = 116 / 216 / 332 |
| --- | --- | --- | --- | --- |
| 8, 1 day | 7,212 | 10 / 10 / 10 | fails / 63 / 54 | fails / 131 / 110 |
| 8, 7 days | 21,698 | 12 / 10 / 10 | fails / 56 / 53 | fails / 108 / 101 |
| 8, 91 days | 34,041 | 10 / 10 / 10 | fails / 54 / 52 | fails / 102 / 101 |
| 8, 28 days, by supplier | 1,039 | 11 / 11 / 10 | 55 / 50 / 50 | fails / 100 / 100 |
| 640, 1 day | 7,589 | 13 / 11 / 10 | fails / 56 / 52 | fails / 119 / 101 |
| 640, 5 days | 18,174 | 12 / 10 / 10 | fails / 60 / 52 | fails / 109 / 102 |

The needed k does not grow with the number of sites, since the bound and the N-th total both do. 2N + 16 was always
enough. We took 3N + 32 for data whose sites agree less, because a failure costs the whole transfer.

## Options

| Option | Verdict |
| --- | --- |
| TPUT's three rounds, with a uniform threshold | Not built. Its lower bounds need amounts of at least 0, and it has one more round. |
| Guess the candidates, and verify after the second round | Not built. The check would have to be part of every residual. |
| Each site also reports its worst group | **Chosen.** One more cell gives a lower bound for any sign, so the first round alone proves the candidates. |
| Rounds inside one attempt | Not built. As separate attempts at a fixed version, rounds get windows, sharing and retention unchanged. |

## Gain and cost

Site ledgers with 2 stores and a warehouse, standard templates, seed 1, one run each, with and without
`planner.min_reduction_bytes=999999999`. The machine's load was 150 to 250 on 32 cores.

| Transfer bytes, `sharing=none` | Queries | Without | With |
| --- | --- | --- | --- |
| `top_products` | 55 | 4,010,354 | 186,874 |
| `top_brands` | 37 | 332,037 | 160,678 |
| `sold_out_best_sellers` | 9 | 54,718 | 12,482 |
| `top_suppliers` | 61 | 328,293 | 297,981 |

With the joins of [semi-joins.md](semi-joins.md), those 290 queries took 2.21 MB instead of 7.76, of which 86 kB more
went to the sites. Each store used 9 more CPU seconds, for its second scans; that was before a site could rank from its
pre-aggregates. Their median wait was 14.1 s with rounds and 14.9 s without. A whole cold burst with `sharing=full` took 7.15 MB instead
of 9.71. Its median waits were 86 s with rounds at a load near 250, and 34 s without at a load near 160, so **the cost in waits is
not measured**. It is at least one more window and one more round trip to the slowest site.

The planner's estimates in kB, for 6 stores and 3 warehouses with `sharing=full`:

| Trace | No key queries | Semi-joins only | Both |
| --- | --- | --- | --- |
| Cold burst, seeds 1, 2, 3 | 14,583 / 21,439 / 19,338 | 14,159 / 20,907 / 18,851 | 11,254 / 14,823 / 16,113 |
| First hour, seeds 1, 2 | 40,711 / 43,641 | 40,465 / not run | 34,380 / 32,716 |
| 8 hours, seeds 1, 2 | 72,849 / 72,863 | 72,922 / not run | 69,781 / 70,514 |

## Wrong guesses

- **That the 28 MB would go.** They were attributed to `top_products` because it was the first to need sales by date and
  product. Other templates justify most of that aggregate an hour later, so 8 hours gain only 3 to 4%. With retention the
  rounds mainly postpone a purchase. They make `sharing=none` much cheaper, which lowers the ratios against it.
- **Deciding after the rest of the window is planned.** It ran fewer key queries, and was worse on both cold bursts
  (15,874 against 15,428 kB, and 22,594 against 21,854, with an earlier cost model).
- **Rounds only for large fragments.** A threshold of 32 kB a site, instead of 4, was worse on all three cold bursts, and
  worse than no rounds on two. Over 8 hours it was 2% better, on the one seed compared.
- **That the rent of repeats ends the rounds too early.** With free repeats, 8 hours were 73,145 and 71,270 kB, against
  72,552 and 71,336 (a later planner than the table's).

Ranking within partitions by a window function, as in `top_products_per_region`, is not reduced.

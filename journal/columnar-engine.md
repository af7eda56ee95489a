# A hub's cells in Java

The hub's use of the engine has since been replaced; see [fragment-evaluation.md](fragment-evaluation.md).

## Problem

At full size a hub scans over 100 million retained cells. DuckDB took 27 to 78 ns a cell with a join and about 2 ms a
statement, and every patch, merge and standby copy was a statement. With one store's 4.8 million cells under 32 site
ids, the warm workload at 250,000 queries an hour fell behind on shared cores, at 162 ms of CPU a fragment.

All runs are on 8 cores of a 32-core machine, shared with other clusters, at load averages of 40 to 220. CPU time is the
measure, and the same scan varied by up to 40% between runs. The page on retention at commit 0ee5987 has the commands.

## Options

| Option | Outcome |
| --- | --- |
| DuckDB tables | The release 0.1.0. Measured below. |
| SQL functions in Java | Not built: a second implementation of PostgreSQL's semantics. |
| Java columns beside DuckDB tables | Not built: two copies, and patches would still be statements. |
| Memory-mapped columns | Not built: a corrupt page would give a wrong answer, unless each scan checked a checksum. |
| Java columns only, with code maps from DuckDB, and SQL over those columns as the fallback | Chosen. Four cold bursts of the standard templates on a cluster of 2 stores had no fallback on the hub that was read. |

## Result

Process CPU in seconds. The digests of all answers were equal in both builds at 8 sites, and at 32 in the first runs.

| Phase | 8 sites, alternately: DuckDB | Java | 32 sites: DuckDB, once | Java, twice |
| --- | --- | --- | --- | --- |
| Load | 41, 54, 41 | 12, 13, 13 | 174 | 36, 42 |
| Cold burst | 85, 98, 87 | 30, 30, 29 | 324 | 68, 66 |
| Third repetition | 10.0, 9.2, 7.9 | 1.5, 1.6, 1.6 | 13.3 | 1.7, 2.1 |
| After a product moved | 11.4, 10.4, 9.4 | 1.9, 2.5, 1.6 | 14.9 | 2.4, 2.3 |
| Mixed, 40 s | 133, 137, 110 | 11, 16, 14 | 300 | 15, 29 |

The costs: a cell takes 22 bytes of heap, where it took 13 to 16 on disk. Dictionaries cannot spill, so an aggregate with
more distinct keys than a fifth of the heap holds now fails.

On the cluster of 2 stores, the store's workers took 16 of about 140 CPU seconds of the hubs' live threads over a cold
burst and three repetitions. The JIT compiler took 41, virtual threads 36, the network 20 and residual queries 14. A
repetition cost 10 to 15 ms a query at a load average over 200, so with few sites the store is no longer the limit.

## Each change by itself

| Change | Gain |
| --- | --- |
| Derived roll-ups | Cold burst at 32 sites: 86 s without a build, 68 s with three. The later run also has the three changes below. |
| Testing a filter on a block's distinct codes | One product: 2.5 to 0.07 ns a cell. Nothing measurable for departments or suppliers, whose products are in every block. |
| Selections that stay ranges, vectorized sums, and unrolled additions, together | No grouping: 4.2 to 2.7 ns. Groupings with a join: within the noise. |
| Huge pages | A cold burst at 8 sites without derived roll-ups: 36 to 26 s, in one pair of runs. Single scans: within the noise. |
| Spilling by date slice | A cold burst over three times the memory limit: stopped after 190 s of CPU, then 57 s. |
| Leaving large results partial | Combining them was 13% of a real hub's Java samples. The gain was not measured there. |

## Wrong guesses

- That a scan would take 3 ns a cell. Groupings take 7 to 12, against a roofline of 1.5. The profile divides the rest
  between widening columns from memory and the scattered additions.
- That the old rule for derived roll-ups would carry over. It bought a table once all scans together reached twice the
  cover. With cheap scans, packing the output dominates a build, and builds of up to 48 million cells on all workers gave
  the warm phase a p99 of 10.6 s. A candidate now pays for itself, and builds use half of the workers: 0.2 s.
- That a spilled block could be read back whole. A site sorts its transfer by product, so every block has every date, and
  a query for one day read the entire cover.

## Not done

- A distinct count of a cover's key scans all of its dates after each patch.
- The hash table of sparse groups costs two cache misses a row.
- The standby decodes the site's chunks once more, when it is idle or first reads them. A failover in a cold burst pays
  for that decoding.

## Quotients and clusters

The compiler replaces a rounded quotient, and a sum, minimum or maximum of one, by integers that `QuotientPart` defines. The operands stay keys only
for a division by zero, a large divisor, or a quotient outside about 0.0001 to 10,000.

The first filter is evaluated once for each run of rows if it reads only columns that are stored once for each cluster. If all keys and filters do, so is the grouping.

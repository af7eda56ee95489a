# Checking a chain that the oracle cannot hold

600 realistic stores and 40 warehouses have 7 billion rows, and the oracle is one DuckDB database. Every row is a function of
the seed, the site and the date, so the check can generate only what a sample of the queries reads.

| Way to find what a query reads | Outcome |
| --- | --- |
| Carpool's fragments | Not used: a wrong site or date filter would be wrong in the oracle too. |
| Record each template's parameters in the trace | Not built: it misses traces from elsewhere, and stores that change their cluster. |
| DuckDB's parser, and DuckDB to run the conjuncts on every site id and date | Chosen. A conjunct that it cannot use is dropped, so the set is only ever too large. |

| History | Rows | Result |
| --- | --- | --- |
| An hour of a real cluster with 33,428 commits, `--sample 0.05 --max-rows 150000` | 145,228 of about 423,100 | 877 answers, no violation |
| An hour's trace on 640 realistic sites with placeholder answers, `--sample 0.02 --max-rows 100000000` | 97.8 million of about 7 billion | 163 answers, with a chain-wide one of every class, in 95 s on 4 shared cores |

A chain-wide day of sales is 15 million rows, so the default budget holds about two weeks. Longer periods are checked only on
subsets of the stores.

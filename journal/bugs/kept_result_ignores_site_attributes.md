# A kept result ignored the sites' attributes in a measure

**Found by:** random queries and commits on a cluster, compared with DuckDB at each answer's version.

**Symptom:** `SELECT sum(amount), sum(amount) FILTER (WHERE region = 'North') ...` was right at its first run. Its later
runs, which the kept result answered, had 0 or NULL in the second column. `sum(quantity * store_size)` beside
`sum(quantity)` failed in the same way.

**Cause:** `SharedAggregateMatcher` took the first stored measure that determines the requested one, and assumes that
aggregate rows belong to one site. So it derived the filtered sum from the plain sum and the site. A result that sums the
sites has no site, and its blocks have the site id 0.

**Fix:** The matcher prefers an identical stored measure. `ReadPlan` also refuses any roll-up of a materialized aggregate
that still reads the site from its block.

**Test:** `KeptResultTest`. The generated queries had no pair of measures that differ only by the site.

# Rare forms of supported functions differed from PostgreSQL

**Found by:** testing of SQL and clients, and the first two by a differential test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The square root operator returned `numeric` for `numeric` | It was an alias of `sqrt` | It has only the overload for `double precision` |
| `char(n)::bytea` and `::json` lost the padding | Every cast read the stored text | These casts read the output text |
| `date_part('epoch', ...)` differed in its last digit after the year 2255 | The exact value was rounded once | The microseconds are rounded before the division |
| The position arguments of `regexp_count`, `regexp_substr` and `regexp_replace` got 42883 | No overloads | Added |
| `substring(x SIMILAR p ESCAPE e)` got 42601, and `substring(x, $1, $2)` inferred integers | No overload for three texts | Added |
| `count(alias)` got 42703, and `count(alias.*)` without a primary key 0A000 | Only a primary key could stand for a row | The row marker of the outer join does |
| `generate_series` with the step `1 mon -1 day` got 22023 | DuckDB refuses mixed signs | Java lists the series for such a constant step |
| `gcd` and `lcm` of `numeric`, and `sum` and `avg` of `time`, got 42883 | No overloads | Added |
| `percentile_cont($1::float8[])` got 42804 | A statement is described with NULL parameters | A NULL array gives a NULL array |

**What failed on the way:** Nothing.

**Cost:** As in PostgreSQL, `substring(x, $1, $2)` with two untyped parameters is now the pattern form.

**Test:** `BoundaryAgreementTest`: `choosesPostgresArithmeticAndCasts`, `acceptsAllArgumentsOfPatternFunctions` and `answersRareFormsOfSupportedFunctions`.

# Slicing site-local subqueries by date

**Problem.** The dates of a per-receipt subquery were part of its SQL. Each range of dates was a new source, and any
commit to sales made every site compute each of them again.

| Option | Verdict |
| --- | --- |
| Move the dates to the fragment | **Chosen.** It is exact without any assumption, and a hub then ignores commits on other dates. |
| Add the date to the subquery's grouping | Wrong if a receipt spans two dates, and the fallback would be another source. |
| Expose `min(date)` as a column that only covers group by | **Chosen.** Fragment and cover have one source. The site verifies the same dependency as for daily basket counts. |

The 393 `basket_value_percentiles` queries of 2 hours, seed 1, alone on 2 stores with `sharing=full`, at 120 times the
speed and a tenth of the commits; one run each. The run without slicing ended on a full disk after 6,669 s of the trace.

| | Without slicing | With |
| --- | --- | --- |
| kB on site links after about 3,000 s | 676 | 759 |
| kB after about 6,600 s | 789 | 790 |
| CPU seconds of the two stores, with their import | 109 | 84 |

We expected fewer bytes, and after 2 hours there are as many. Basket totals hardly repeat within a day, so the dated cover
has nearly one cell for each receipt. It costs more at first, and then grows by 31 kB an hour instead of 113. The gain
within these 2 hours is site CPU.

# shifted_date_bounds_select_wrong_dates

An independent tester found it by comparing a cluster with PostgreSQL. It came with 8662b58d, which turns `date + constant` into a bound on the date column, and was in no release.

| Query | Effect | Cause | Fix |
| --- | --- | --- | --- |
| `extract(epoch FROM day + interval '23:59:59.999')::bigint = n` | It lost a day. | The solver takes a cast of an epoch as exact, since a date has no fraction of a second. The shift added one. | A shift with a fraction is no bound. |
| `extract(year FROM day - 740048) = -1` | It lost the year 1 BC. | The searched dates start in the year 2, but a shift leaves them, and Java has a year 0. | Years before 1 are numbered as in PostgreSQL. |
| `date '9999-12-31' - day > -1` | It failed with 22008. | The rule for an age built a literal of the year 10000. | Such an age stays a filter. |

The three cases in `decomposition/periods.sql`, which `DecompositionTest` compares with PostgreSQL, failed without the fix.
The first and third forms now read all dates, as they did before 8662b58d. Nothing else costs more.

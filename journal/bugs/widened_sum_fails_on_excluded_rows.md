# widened_sum_fails_on_excluded_rows

An independent tester found it by comparing a cluster with PostgreSQL. It came with 26d99832, and was in no release.

`SELECT sum(w * w) FROM sales WHERE a * b < 7` failed with 22003 if `w` was a `bigint` near its maximum only in rows that the filter excludes.
A filter that can fail runs in the residual, so the fragment also sums the excluded groups. Their widened products have 38 digits, and two of them overflow the sum.

A sum is now widened only if its addends have at most 29 digits, which overflow only after billions of extreme rows. A wider one has its operands as keys again, and so transfers as much as before 26d99832.
`excluded_rows_cannot_overflow_a_widened_sum` in `decomposition/quotients.sql` failed without the fix.

A sum that is written with 38 digits, such as `sum(w::numeric * w)`, has the same fault, also before that commit. It falls under the [limit of 38 digits](../../docs/sql.md), although the rows are excluded.

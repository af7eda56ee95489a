# SQL front end

## Problem

Answers must equal PostgreSQL's digit for digit, DuckDB executes them, and 2,000 queries must compile within a second.

## Parser

The design recommended DuckDB's `json_serialize_sql`, at 0.25 ms to parse and 0.75 ms to bind. It was not built:
DuckDB reads `x::numeric` as `DECIMAL(18,3)` and `~` as a full match, and its binder gives DuckDB's types, so we would
have needed our own binder anyway, plus repairs of the syntax tree.

The parser is recursive descent in Java. Parsing and binding the 17 regression queries in a loop, on one thread of a
shared 32-core machine, took these CPU times for six successive rounds of 2,000: 1,244, 448, 359, 205, 111 and 150 ms.
The first round is class loading and JIT compilation.

## Functions

Options:

1. A DuckDB macro or template for each function. Constants would need a second implementation in Java, because date
   ranges must be literals before planning.
2. One Java implementation for each function, which folds constants and which DuckDB calls through a single scalar
   function, `pg_call`. Native SQL is an optional replacement.

We chose 2. A new function is exact at once, and the differential test runs every expression over columns and over
constants, so it checks the native SQL and the Java code against each other and against PostgreSQL.

The cost is speed. Single runs over 2 million rows, with one DuckDB thread:

| Expression | Path | Million rows/s |
| --- | --- | --- |
| `net_amount * quantity` | native | 11.1 |
| `net_amount / quantity` | Java | 0.6 |
| `floor(extract(epoch FROM sold_at) / 300)` | native integer division | 35.1 |
| `floor(extract(epoch FROM sold_at) / 300.5)` | Java | 0.6 |
| `to_char(sold_at, 'YYYY-MM')` | native `strftime` | 11.7 |
| `sold_at AT TIME ZONE 'Europe/Paris'` | Java | 0.5 |
| `lower(channel)` | native, with a check for non-ASCII text | 5.9 |
| `channel ~ 'l[12]'` | Java | 1.0 |

The profile of the Java path is flat (no method above 5%): values cross the boundary as text. That is acceptable for
ratios of aggregates. A time zone conversion or a division on every row of a scan is slow, and is the next candidate
for a native form.

## Numeric

PostgreSQL's `numeric` has a scale for each value; DuckDB's `DECIMAL` has one for each column. There are three
representations:

| Values | Representation |
| --- | --- |
| Columns, and their sums and products | `DECIMAL` |
| A choice among scales, such as `CASE WHEN c THEN amount ELSE 0 END` | A `DECIMAL` and an integer display scale |
| Quotients, roots and logarithms | Text, with `BigDecimal` arithmetic and an order-preserving key |

Widening the second kind to one `DECIMAL` prints `0.00` where PostgreSQL prints `0`. Holding it as text would keep
conditional sums, which dashboards use everywhere, from being pushed to the sites. With the pair, the sum is a native
sum plus a filtered count that decides the scale, and both are additive.

## What differential testing found

- DuckDB does not short-circuit `AND` and `OR` in a select list, so `b <> 0 AND a / b > 1` failed. All 14 differences
  among 18,000 random expressions were errors in operands that PostgreSQL skips. An operand that can fail is now
  guarded by those before it.
- The scale of `power(x, y)` depends on PostgreSQL's 8-digit estimate of the logarithm. A more exact estimate gave
  `power(99999999.99, 0.5)` one digit too many.
- A constant select item that is a key of `ROLLUP` is NULL in the subtotal rows. Folding it had kept the constant.
- Keys of grouping sets cannot be identified by their simplified form: `CUBE (round(x, 2), x)` has two keys.
- DuckDB folds `date_trunc('week', x) <> constant` to true, even for NULL, if the constant does not start a week.
- DuckDB reports an overflow for the minimum integer modulo -1, where PostgreSQL returns 0.

-- Keys and measures under date conditions. All statements of a case must give the fragments that it lists.

-- name: periods_read_only_their_dates
-- fragment: sales measures[SUM(net_amount)] dates[2026-06-01, *]
-- fragment: sales measures[SUM(net_amount)] dates[2025-06-01, 2025-07-01]
SELECT sum(net_amount) FILTER (WHERE sale_date >= '2026-06-01'),
  sum(net_amount) FILTER (WHERE sale_date BETWEEN '2025-06-01' AND '2025-06-30') FROM sales;
SELECT sum(CASE WHEN sale_date >= '2026-06-01' THEN net_amount END),
  sum(CASE WHEN sale_date < '2025-07-01' THEN net_amount END) FROM sales WHERE sale_date >= '2025-06-01';

-- name: dates_between_periods_only_give_groups
-- fragment: sales by[channel] measures[SUM(net_amount)] dates[2026-06-01, *]
-- fragment: sales by[channel] dates[2025-07-01, 2026-06-01]
-- fragment: sales by[channel] measures[MAX(quantity)] dates[*, 2025-07-01]
SELECT channel, sum(net_amount) FILTER (WHERE sale_date >= '2026-06-01'),
  max(CASE WHEN sale_date < '2025-07-01' THEN quantity END) FROM sales GROUP BY 1;

-- name: nested_periods_read_each_date_once
-- fragment: sales measures[SUM(net_amount)] dates[2026-06-30, *]
-- fragment: sales measures[SUM(net_amount)] dates[2026-06-01, 2026-06-30]
-- fragment: sales measures[SUM(net_amount)] dates[2026-01-01, 2026-06-01]
SELECT sum(CASE WHEN sale_date >= '2026-06-30' THEN net_amount ELSE 0.00 END),
  sum(CASE WHEN sale_date >= '2026-06-01' THEN net_amount ELSE 0.00 END), sum(net_amount)
  FROM sales WHERE sale_date >= '2026-01-01';

-- name: period_as_key
-- fragment: sales measures[SUM(net_amount)] dates[2026-01-01, *]
-- fragment: sales measures[SUM(net_amount)] dates[*, 2026-01-01]
SELECT CASE WHEN sale_date >= '2026-01-01' THEN 'this year' ELSE 'earlier' END, sum(net_amount) FROM sales GROUP BY 1;

-- name: distinct_counts_keep_their_periods_whole
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)] dates[2026-01-01, *]
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)] dates[2026-06-01, *]
SELECT count(DISTINCT (site_id, receipt_id)) FILTER (WHERE sale_date >= '2026-01-01'),
  count(DISTINCT (site_id, receipt_id)) FILTER (WHERE sale_date >= '2026-06-01') FROM sales;

-- name: date_key_needs_no_periods
-- fragment: sales by[sale_date] measures[SUM(net_amount)]
SELECT sale_date, sum(net_amount) FILTER (WHERE sale_date >= '2026-06-01') FROM sales GROUP BY 1;

-- name: shifted_dates_are_bounds
-- fragment: sales measures[SUM(net_amount)] dates[2026-06-03, *]
SELECT sum(net_amount) FROM sales WHERE DATE '2026-07-01' - sale_date <= 28;
SELECT sum(net_amount) FROM sales WHERE 29 > DATE '2026-07-01' - sale_date;
SELECT sum(net_amount) FROM sales WHERE sale_date + 28 >= '2026-07-01';
SELECT sum(net_amount) FROM sales WHERE sale_date - 1 > '2026-06-01';
SELECT sum(net_amount) FROM sales WHERE sale_date + INTERVAL '27 days 1 hour' > '2026-06-30 00:59';

-- name: ages_and_months
SELECT count(*) FROM sales WHERE DATE '2026-07-01' - sale_date IN (0, 30);
SELECT count(*) FROM sales WHERE DATE '2026-07-01' - sale_date <> 1 AND NOT DATE '2026-07-01' - sale_date > 200;
SELECT count(*) FROM sales WHERE DATE '2026-07-01' - sale_date < 2000000000;
SELECT count(*) FROM sales WHERE sale_date + INTERVAL '1 month' >= '2026-07-01';

-- name: shift_by_a_fraction_of_a_second
SELECT count(*), max(sale_date) FROM sales WHERE extract(epoch FROM sale_date + INTERVAL '23:59:59.999')::bigint < 1780358400;

-- name: shift_to_before_the_first_year
SELECT count(*) FROM sales WHERE extract(year FROM sale_date - 740048) = -1;
SELECT count(*) FROM sales WHERE extract(isoyear FROM sale_date - 740048) = -1;

-- name: age_beyond_the_last_year
SELECT count(*) FROM sales WHERE DATE '9999-12-31' - sale_date > -1;

-- name: periods_from_a_joined_row
-- fragment: sales by[sale_date] measures[SUM(net_amount)]
WITH b AS (SELECT max(calendar_date) - 90 AS day FROM calendar)
SELECT sum(CASE WHEN sale_date > b.day THEN net_amount END) FROM sales, b;
WITH b AS (SELECT max(calendar_date) - 90 AS day FROM calendar)
SELECT sum(CASE WHEN sale_date > b.day THEN 0.00 ELSE net_amount END) FROM sales, b;

-- name: conditional_measures_over_an_outer_join
SELECT t.site_id, sum(CASE WHEN sale_date > t.opened_on THEN net_amount ELSE 0.00 END),
  max(CASE WHEN s.site_id <> t.site_id THEN quantity END), min(CASE WHEN s.site_id = t.site_id THEN quantity ELSE 0 END),
  sum(CASE WHEN s.site_id > 99 + t.site_id THEN line_number ELSE 0 END)
  FROM sites t LEFT JOIN sales s ON s.site_id > t.site_id GROUP BY 1;

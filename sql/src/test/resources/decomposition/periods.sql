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

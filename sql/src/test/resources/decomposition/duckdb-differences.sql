-- Queries that DuckDB's own decorrelation, optimizer or aggregates answer differently from PostgreSQL.

-- name: exists_unequal_null_operand
SELECT count(*) FROM sales a
WHERE a.sale_date = '2026-12-01' AND a.promotion_id IS NULL
  AND EXISTS (SELECT 1 FROM sales b WHERE b.receipt_id = a.receipt_id AND b.promotion_id <> a.promotion_id);

-- name: not_exists_unequal_null_operand
SELECT count(*) FROM sales a
WHERE a.sale_date = '2026-12-01'
  AND NOT EXISTS (SELECT 1 FROM sales b WHERE b.receipt_id = a.receipt_id AND b.promotion_id <> a.promotion_id);

-- name: exists_unequal_null_operand_values
SELECT count(*) FROM (VALUES (1, NULL), (1, 5)) a(k, v)
WHERE EXISTS (SELECT 1 FROM (VALUES (1, 6), (1, 7), (1, 8)) b(k, v) WHERE b.k = a.k AND b.v <> a.v);

-- name: month_and_30_days_in_select_list
SELECT opened_on + interval '1 month', opened_on + interval '30 days' FROM sites WHERE site_id = 1;

-- name: month_and_30_days_in_filters
SELECT count(*) FILTER (WHERE sold_at + interval '1 month' < '2027-01-05'),
       count(*) FILTER (WHERE sold_at + interval '30 days' < '2027-01-05')
FROM sales;

-- name: month_filter_from_retained_aggregate
SELECT count(*), count(*) FILTER (WHERE sold_at + interval '1 month' < '2027-01-05') FROM sales;

-- name: mode_of_quotient
SELECT round(mode() WITHIN GROUP (ORDER BY net_amount / quantity), 2) FROM sales WHERE product_id = 12 AND quantity <> 0;

-- name: mode_of_mixed_scales
SELECT mode() WITHIN GROUP (ORDER BY v) FROM (VALUES (1), (1.0), (1.00), (5), (5)) t(v);

-- name: window_repeated_partition_key
SELECT count(*) OVER (PARTITION BY site_id, region), count(*) OVER (PARTITION BY region, region) FROM sites;

-- name: lateral_rollup_empty_input
SELECT x.* FROM sites t,
  LATERAL (SELECT grouping(channel), count(*) FROM sales s WHERE s.site_id = t.site_id GROUP BY ROLLUP (channel)) x
WHERE t.site_type = 'warehouse';

-- name: volatile_correlated_subquery
SELECT count(DISTINCT (SELECT random() + s.site_id)) FROM stock s;

-- name: correlated_left_join_condition
SELECT t.site_id,
  (SELECT count(s.product_id) FROM products p LEFT JOIN sales s ON s.product_id = p.product_id AND s.site_id = t.site_id)
FROM sites t ORDER BY 1;

-- name: correlated_window_operand
SELECT x.* FROM sites t,
  LATERAL (SELECT rank() OVER (ORDER BY k.on_hand * t.site_id) FROM stock k WHERE k.site_id = t.site_id AND product_id = 1) x;

-- name: stddev_of_nan
SELECT stddev(v::float8) FROM (VALUES ('NaN'), ('1')) t(v);

-- name: recursive_union_of_numeric
WITH RECURSIVE r(v) AS (SELECT 1::numeric UNION SELECT v + 1 FROM r WHERE v < 3) SELECT count(*) FROM r;

-- name: month_filter_from_shared_transfer
SELECT product_id, count(*), sum(net_amount) FILTER (WHERE sold_at + interval '1 month' < '2027-01-03 00:20')
FROM sales GROUP BY 1;

-- name: join_keys_stay_above_offset
SELECT p.product_id FROM (SELECT product_id FROM products ORDER BY 1 OFFSET 2) p
JOIN (SELECT site_id FROM sites WHERE site_id = 3) s ON p.product_id = s.site_id;

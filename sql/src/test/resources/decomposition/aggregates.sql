-- Measures and keys. All statements of a case must give the fragments that it lists.

-- name: linear_sum
-- fragment: sales by[channel] measures[SUM(cost_amount), SUM(net_amount)]
SELECT channel, sum(net_amount - cost_amount) FROM sales GROUP BY 1;
SELECT channel, sum(net_amount), avg(cost_amount), count(*), count(quantity) FROM sales GROUP BY 1;
SELECT channel, sum(-cost_amount * 1.20 + net_amount + 3) FROM sales GROUP BY 1 HAVING count(*) > 2;

-- name: nullable_operands_stay_together
-- fragment: sales measures[SUM((cast(customer_id) - cast(promotion_id))), COUNT() if[is_not_null(customer_id), is_not_null(promotion_id)]]
SELECT sum(CAST(customer_id AS numeric) - promotion_id) FROM sales;

-- name: case_as_filter
-- fragment: sales by[$site] measures[SUM(net_amount) if[(channel = online)], COUNT() if[(channel = online)]]
SELECT site_id, sum(CASE WHEN channel = 'online' THEN net_amount END) FROM sales GROUP BY 1;
SELECT site_id, sum(CASE WHEN channel = 'online' THEN net_amount ELSE 0 END), sum(CASE WHEN channel = 'online' THEN 1
  ELSE 0 END) FROM sales GROUP BY 1;
SELECT site_id, avg(net_amount) FILTER (WHERE 'online' = channel), count(CASE WHEN channel = 'online' THEN 1 END)
  FROM sales GROUP BY 1;

-- name: else_branch_as_filter
-- fragment: sales by[$site] measures[SUM(net_amount) if[(channel <> online)], COUNT() if[(channel <> online)]]
SELECT site_id, sum(CASE WHEN channel = 'online' THEN NULL ELSE net_amount END) FROM sales GROUP BY 1;
SELECT site_id, sum(net_amount) FILTER (WHERE channel <> 'online') FROM sales GROUP BY 1;

-- name: filter_on_key_is_residual
-- fragment: sales by[channel] measures[SUM(net_amount)]
SELECT channel, sum(net_amount) FILTER (WHERE channel <> 'till'), max(channel) FROM sales GROUP BY ROLLUP (channel);

-- name: shared_filters_narrow_global_aggregate
-- fragment: sales measures[SUM(net_amount)] where[(channel = till)] dates[2026-06-01, 2026-07-01]
-- fragment: sales measures[SUM(net_amount)] where[(channel = till)] dates[2025-06-01, 2025-07-01]
SELECT sum(net_amount) FILTER (WHERE sale_date BETWEEN '2026-06-01' AND '2026-06-30' AND channel = 'till'),
       sum(net_amount) FILTER (WHERE sale_date BETWEEN '2025-06-01' AND '2025-06-30' AND channel = 'till')
FROM sales;

-- name: shared_filters_keep_groups
-- fragment: sales by[product_id] measures[SUM(net_amount)] dates[2026-01-01, 2026-01-02]
-- fragment: sales by[product_id] dates[*, 2026-01-01, 2026-01-02, *]
SELECT product_id, sum(net_amount) FILTER (WHERE sale_date = '2026-01-01') FROM sales GROUP BY 1;

-- name: product_of_columns
-- fragment: sales measures[SUM((quantity * products[product_id].list_price))] where[is_not_null(products[product_id].product_id)]
SELECT sum(s.quantity * p.list_price) FROM sales s JOIN products p USING (product_id);
SELECT sum(p.list_price * s.quantity) FROM products p, sales s WHERE p.product_id = s.product_id;

-- name: failing_expression
-- fragment: sales by[channel, net_amount, quantity] where[(quantity <> 0.000)]
SELECT channel, sum(net_amount % quantity) FROM sales WHERE quantity <> 0 GROUP BY 1;

-- name: failing_expression_behind_filter
SELECT channel, sum(line_number / (promotion_id - 1)) FILTER (WHERE promotion_id <> 1), count(DISTINCT 10 / (line_number
  - 1)) FILTER (WHERE line_number > 1) FROM sales GROUP BY 1;
SELECT count(*) FROM sales WHERE quantity <> 0 AND net_amount / quantity > 2;
SELECT sum(x.ratio) FROM (SELECT product_id, 100 / (product_id - 1) AS ratio
  FROM sales) x JOIN products p ON p.supplier_id + 1 = x.product_id;

-- name: float_sum
-- fragment: sales by[channel, line_number]
-- fragment: sales by[channel]
SELECT channel, sum(CAST(line_number AS float8)), avg(CAST(line_number AS float8)) FROM sales GROUP BY 1;

-- name: distinct_count_has_own_fragment
-- fragment: sales by[channel] measures[SUM(net_amount)]
-- fragment: sales by[channel, customer_id]
-- fragment: sales by[channel, product_id] where[(quantity < 0.000)]
SELECT channel, sum(net_amount), count(DISTINCT customer_id), count(DISTINCT CASE WHEN quantity < 0 THEN product_id END)
  FROM sales GROUP BY 1;

-- name: percentiles
-- fragment: sales by[channel, net_amount]
SELECT channel, percentile_cont(0.5) WITHIN GROUP (ORDER BY net_amount), percentile_cont(0.33) WITHIN GROUP (ORDER BY
  net_amount DESC), percentile_disc(1) WITHIN GROUP (ORDER BY net_amount)
  FROM sales GROUP BY 1;

-- name: percentiles_with_grouping_sets
-- fragment: sales by[channel, customer_id, (quantity > 0.000)]
-- fragment: sales by[customer_id] where[(quantity > 0.000)]
SELECT channel, grouping(channel), percentile_cont(0.9) WITHIN GROUP (ORDER BY customer_id) FILTER (WHERE quantity > 0)
  FROM sales GROUP BY ROLLUP (channel);

-- name: other_aggregates
SELECT site_id, string_agg(channel, ',' ORDER BY channel), bool_or(quantity < 0), mode() WITHIN GROUP (ORDER BY
  product_id), round(stddev(net_amount), 6), count(*) FROM sales GROUP BY 1;
SELECT string_agg(channel, ',') FROM (SELECT channel FROM sales WHERE site_id = 1 ORDER BY channel DESC) t;
SELECT array_agg(customer_id ORDER BY customer_id), sum(DISTINCT quantity) FROM sales WHERE site_id = 2;

-- name: basket_count
-- fragment: sales by[channel] measures[COUNT_DISTINCT(receipt_id)]
SELECT channel, count(DISTINCT (site_id, receipt_id)) FROM sales GROUP BY 1;
SELECT channel, count(*) FROM (SELECT DISTINCT channel, site_id, receipt_id FROM sales) t GROUP BY 1;

-- name: basket_count_by_site
-- fragment: sales by[$site] measures[COUNT_DISTINCT(receipt_id)]
SELECT site_id, count(DISTINCT receipt_id) FROM sales GROUP BY 1;

-- name: basket_count_at_one_site
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)] sites[($site = 2)]
SELECT count(DISTINCT receipt_id) FROM sales WHERE site_id = 2;

-- name: receipt_ids_repeat_across_sites
-- fragment: sales by[receipt_id]
SELECT count(DISTINCT receipt_id) FROM sales;

-- name: tuples_with_nulls_count
-- fragment: sales by[$site, customer_id]
SELECT count(DISTINCT (site_id, customer_id)) FROM sales;

-- name: basket_count_does_not_add_across_keys
-- fragment: sales by[channel] measures[COUNT_DISTINCT(receipt_id)]
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)]
SELECT channel, count(DISTINCT (site_id, receipt_id)) FROM sales GROUP BY ROLLUP (channel);

-- name: average_basket
-- fragment: sales measures[SUM(net_amount)]
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)]
SELECT round(avg(total), 4), sum(line_count) FROM (SELECT site_id, receipt_id, sum(net_amount) AS total, count(*) AS
  line_count FROM sales GROUP BY 1, 2) t;
SELECT round(sum(net_amount) / count(DISTINCT (site_id, receipt_id)), 4) FROM sales;

-- name: union_all
-- fragment: deliveries by[product_id] measures[SUM(quantity)]
-- fragment: sales by[product_id] measures[SUM(quantity)]
SELECT kind, product_id, sum(quantity) FROM (SELECT 'in' AS kind, product_id, quantity
  FROM deliveries UNION ALL SELECT 'out', product_id, -quantity FROM sales
  UNION ALL SELECT 'skipped', product_id, on_hand FROM stock) t WHERE kind <> 'skipped'
  GROUP BY 1, 2;

-- name: equal_fragments_appear_once
-- fragment: sales by[channel] measures[SUM(net_amount)]
WITH totals AS (SELECT channel, sum(net_amount) AS net FROM sales GROUP BY 1) SELECT channel, round(net / (SELECT
  sum(net) FROM totals), 4) FROM totals;

-- name: concatenated_receipts_are_counted_at_the_sites
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)]
SELECT count(DISTINCT site_id || '-' || receipt_id) FROM sales;
SELECT count(DISTINCT concat(receipt_id, ' at ', site_id)) FROM sales;
SELECT count(DISTINCT concat_ws('/', site_id::varchar, receipt_id::text)) FROM sales;

-- name: ambiguous_concatenations
SELECT count(DISTINCT site_id::text || line_number), count(DISTINCT site_id || '1' || line_number),
  count(DISTINCT concat(site_id, '-', customer_id)), count(DISTINCT site_id || '-' || customer_id),
  count(DISTINCT (site_id || '-' || receipt_id)::varchar(3)), count(DISTINCT concat_ws(NULL, site_id, receipt_id)) FROM sales;
SELECT concat(nullif(channel, 'till'), nullif(channel, 'online')), count(DISTINCT (site_id, receipt_id)) FROM sales GROUP BY 1;
SELECT concat_ws(channel, p.brand, p.product_id), sum(quantity) FROM sales LEFT JOIN products p USING (product_id) GROUP BY 1;

-- name: labels_are_joined_in_the_residual
-- fragment: sales by[channel, sale_date] measures[SUM(net_amount)]
SELECT concat(channel, ' on ', sale_date), sum(net_amount) FROM sales GROUP BY 1;
SELECT concat_ws('/', sale_date, channel || '!'), sum(net_amount) FROM sales GROUP BY 1;

-- name: integer_arithmetic_that_can_overflow
SELECT channel, sum(line_number * product_id), avg(line_number - promotion_id), count(promotion_id + 1), min(-line_number), max(abs(line_number - product_id)) FROM sales GROUP BY 1;
SELECT channel, sum(receipt_id - customer_id), max(receipt_id * line_number + 1), sum((line_number + 1) * net_amount), sum((line_number * 3)::bigint) FROM sales GROUP BY ROLLUP (1);
SELECT site_id, sum(CASE WHEN line_number - 2 < 0 THEN net_amount ELSE 0.00 END), max(CASE WHEN line_number > 1 THEN line_number * 7 WHEN product_id > 3 THEN 1 END) FROM sales GROUP BY 1;
SELECT sum(line_number + 1), count(line_number + 1), min(line_number + 1) FROM sales WHERE line_number > 100000

-- name: overflow_on_rows_that_do_not_evaluate_it
SELECT sum(line_number + 2147483646) FILTER (WHERE line_number = 1), min(CASE WHEN line_number = 1 THEN -2147483647 - line_number END) FROM sales;
SELECT max(CASE WHEN line_number > 1 THEN 0 ELSE 9223372036854775806 + line_number END), min(-9223372036854775807 - line_number) FILTER (WHERE line_number = 1) FROM sales

-- name: filter_keeps_the_order_of_guards_that_can_fail
SELECT count(*) FILTER (WHERE abs(line_number - 1) > 0 AND 100 / (line_number - 1) > 1), count(*) FILTER (WHERE abs(line_number - 1) > 0 AND 100.0 / (line_number - 1) > 1) FROM sales;
SELECT channel, max(net_amount) FILTER (WHERE abs(line_number - 1) > 0 AND product_id / (line_number - 1) >= 0), sum(quantity) FILTER (WHERE line_number - 1 > 0 AND ln(line_number - 1) > 0.5) FROM sales GROUP BY 1;
SELECT sum(CASE WHEN 10 / (line_number - 1) > 1 THEN net_amount ELSE 0 END) FILTER (WHERE product_id / nullif(line_number - 1, 0) >= 0) FROM sales

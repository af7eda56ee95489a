-- Site filters, date ranges, raw rows and limits. All statements of a case must give the fragments that it lists.

-- name: date_range
-- fragment: sales dates[2026-01-01, 2027-01-01]
SELECT count(*) FROM sales WHERE sale_date BETWEEN '2026-01-01' AND '2026-12-31';
SELECT count(*) FROM sales WHERE extract(year FROM sale_date) = 2026;
SELECT count(*) FROM sales WHERE date_part('year', sale_date) IN (2026);
SELECT count(*) FROM sales WHERE date_trunc('year', sale_date) = '2026-01-01';
SELECT count(*) FROM sales WHERE sale_date > TIMESTAMP '2025-12-31 12:00' AND CAST(date_trunc('month', sale_date) AS
  date) <= '2026-12-15';
SELECT count(*) FROM (SELECT CAST(sale_date AS timestamp) AS t FROM sales) x
  WHERE t >= '2026-01-01' AND NOT t >= '2027-01-01';

-- name: date_list
-- fragment: sales dates[*, 2026-01-01, 2026-01-31, 2026-02-02]
SELECT count(*) FROM sales WHERE sale_date IN ('2026-01-31', '2026-02-01') OR sale_date < '2026-01-01';

-- name: bounds_implied_by_disjunction
-- fragment: sales where[(quantity > 0.000), ((($site = 1) and (sale_date = 2026-01-01)) or (($site = 2) and (sale_date = 2026-06-01)))] sites[in($site, 1, 2)] dates[2026-01-01, 2026-01-02, 2026-06-01, 2026-06-02]
SELECT count(*) FROM sales WHERE (site_id = 1 AND sale_date = '2026-01-01' AND quantity > 0) OR (site_id = 2 AND
  sale_date = '2026-06-01' AND quantity > 0);

-- name: calendar_filter
-- fragment: sales by[calendar[sale_date].fiscal_week] measures[SUM(net_amount)] dates[*, 2026-07-01] calendar[is_not_null(calendar[sale_date].calendar_date), (calendar[sale_date].fiscal_year = 2026)]
SELECT c.fiscal_week, sum(s.net_amount) FROM sales s JOIN calendar c ON c.calendar_date = s.sale_date
  WHERE c.fiscal_year = 2026 AND c.calendar_date < '2026-07-01' GROUP BY 1;

-- name: outer_calendar_join_keeps_other_dates
-- fragment: sales where[not(is_not_distinct_from(calendar[sale_date].is_holiday, true))]
SELECT count(*) FROM sales s LEFT JOIN calendar c ON c.calendar_date = s.sale_date WHERE c.is_holiday IS NOT TRUE;

-- name: calendar_row_by_constant
-- fragment: sales calendar[is_not_null(calendar[sale_date].calendar_date), (calendar[sale_date].fiscal_period = calendar[2026-06-01].fiscal_period)]
SELECT count(*) FROM sales s JOIN calendar c ON c.calendar_date = s.sale_date
  WHERE c.fiscal_period = (SELECT fiscal_period FROM calendar WHERE calendar_date = '2026-06-01');

-- name: no_rows_needed
-- fragment: none
SELECT * FROM sales LIMIT 0;
SELECT count(*), sum(net_amount) FROM sales JOIN stock USING (product_id) WHERE 1 <> 1;
SELECT channel, count(*) FROM sales WHERE sale_date > '2026-02-01' AND sale_date < '2026-01-01' GROUP BY 1;
SELECT * FROM (SELECT channel, count(*) FROM sales GROUP BY 1) t WHERE NULL;

-- name: raw_rows_keep_duplicates
-- fragment: sales by[channel, quantity] sites[($site = 1)]
SELECT channel, quantity * 2 FROM sales WHERE site_id = 1;
SELECT channel, quantity, row_number() OVER (ORDER BY channel, quantity) FROM sales WHERE site_id = 1;

-- name: limit_at_sites
-- fragment: derived[products, sales] by[$c1, $c2, $c3, $site] sites[($site > 1)]
SELECT s.site_id, s.receipt_id, p.product_name, s.net_amount FROM sales s
  JOIN products p USING (product_id) WHERE s.site_id > 1 ORDER BY s.net_amount DESC, 1, 2, 3 LIMIT 5 OFFSET 2;

-- name: limit_without_order
-- fragment: derived[sales]
SELECT count(*) FROM (SELECT * FROM sales LIMIT 7) t;

-- name: limit_without_columns
-- fragment: derived[sales]
SELECT EXISTS (SELECT 1 FROM sales WHERE quantity < 0 LIMIT 1);

-- name: order_of_subquery
SELECT * FROM (SELECT channel, sum(net_amount) AS net FROM sales GROUP BY 1 ORDER BY 2 DESC) t LIMIT 1;
SELECT DISTINCT ON (site_id) site_id, sold_at FROM sales ORDER BY site_id, sold_at DESC;

-- name: truncation_compared_with_null
SELECT count(*) FROM sales s LEFT JOIN promotions m USING (promotion_id)
  WHERE date_trunc('week', m.starts_on) <> '2026-01-01' OR s.quantity < 0;

-- name: bi_tool_wrappers
-- fragment: sales by[date_trunc_month(sale_date)] measures[SUM(net_amount)] dates[2026-01-01, 2026-07-01]
SELECT date_trunc('month', sale_date), sum(net_amount) FROM sales WHERE sale_date >= '2026-01-01' AND sale_date <
  '2026-07-01' GROUP BY 1;
SELECT DATE_TRUNC('month', sale_date) AS __timestamp, SUM(net_amount) AS "SUM(net_amount)"
  FROM (SELECT * FROM public.sales) AS virtual_table WHERE sale_date >= TO_DATE('2026-01-01', 'YYYY-MM-DD') AND
  sale_date < TO_TIMESTAMP('2026-07-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US')
  GROUP BY DATE_TRUNC('month', sale_date) ORDER BY "SUM(net_amount)" DESC LIMIT 10000;
SELECT CAST(DATE_TRUNC('month', CAST("public"."sales"."sale_date" AS timestamp)) AS date),
  SUM("public"."sales"."net_amount") FROM "public"."sales" LEFT JOIN "public"."products" AS "Products" ON
  "public"."sales"."product_id" = "Products"."product_id" WHERE CAST("public"."sales"."sale_date" AS date) BETWEEN
  '2026-01-01' AND '2026-06-30' GROUP BY 1;
SELECT DATE_TRUNC('MONTH', CAST("sales"."sale_date" AS TIMESTAMP)) AS "tmn:date:ok", SUM("sales"."net_amount")
  FROM "public"."sales" "sales" WHERE "sales"."sale_date" >= (DATE '2026-01-01') AND "sales"."sale_date" <= (DATE
  '2026-06-30') GROUP BY 1 HAVING (COUNT(1) > 0);
SELECT "_"."month", "_"."a0" FROM (SELECT "rows"."month", sum(CAST("rows"."net_amount" AS NUMERIC)) AS "a0"
  FROM (SELECT date_trunc('month', "_"."sale_date") AS "month", "_"."net_amount"
  FROM "public"."sales" "_" WHERE "_"."sale_date" >= TIMESTAMP '2026-01-01 00:00:00' AND "_"."sale_date" < TIMESTAMP
  '2026-07-01 00:00:00') "rows" GROUP BY "month") "_" WHERE NOT "_"."a0" IS NULL LIMIT 1000001;

-- name: grafana_time_buckets
-- fragment: sales by[(floor_divide(extract_epoch(sold_at), 300) * 300)] measures[SUM(net_amount)] where[(sold_at <= 2026-07-01 00:00:00), (sold_at >= 2026-01-01 00:00:00)]
SELECT floor(extract(epoch FROM sold_at) / 300) * 300 AS "time", sum(net_amount)
  FROM sales WHERE sold_at BETWEEN '2026-01-01T00:00:00Z' AND '2026-07-01T00:00:00Z'
  GROUP BY 1 ORDER BY 1;

-- name: date_bound_from_a_reference_subquery
-- fragment: sales by[product_id] measures[SUM(net_amount)] calendar[sale_date >= subquery]
SELECT product_id, sum(net_amount) FROM sales WHERE sale_date >= (SELECT max(week_start) FROM calendar) - 60 GROUP BY 1;
SELECT product_id, sum(net_amount) FROM sales WHERE (SELECT max(week_start) FROM calendar) - 60 <= sale_date GROUP BY 1;

-- name: date_bounds_keep_distinct_counts_at_the_sites
-- fragment: sales measures[COUNT_DISTINCT(receipt_id)] calendar[sale_date <= subquery, sale_date >= subquery]
SELECT count(DISTINCT (site_id, receipt_id)) FROM sales
WHERE sale_date BETWEEN (SELECT starts_on FROM promotions WHERE promotion_id = 1) AND (SELECT min(ends_on) FROM promotions);

-- name: date_bounds_at_the_edges
SELECT count(*) FROM sales WHERE sale_date > (SELECT min(ends_on) FROM promotions WHERE mechanic = '{0}''');
SELECT count(*) FROM sales WHERE sale_date = (SELECT min(starts_on) FROM promotions) + interval '1 hour';
SELECT count(*) FROM sales WHERE sale_date <> (SELECT min(starts_on) FROM promotions) + interval '1 hour';
SELECT count(*) FROM sales WHERE sale_date >= (SELECT min(starts_on) FROM promotions) + interval '1 hour';
SELECT count(*) FROM sales WHERE sale_date <= (SELECT min(starts_on) FROM promotions) - interval '1 hour';
SELECT count(*) FROM sales WHERE sale_date < (SELECT max(ends_on) + 4000000 FROM promotions);
SELECT count(*) FROM sales WHERE sale_date > DATE '2026-01-01' + CAST((SELECT count(*) FROM suppliers) AS integer);
SELECT count(*) FROM sales WHERE sale_date >= (SELECT max(sale_date) FROM sales);
SELECT count(*) FROM sales s WHERE sale_date >= (SELECT max(ends_on) FROM promotions m WHERE m.promotion_id < s.promotion_id);
SELECT count(*) FROM products p LEFT JOIN sales s USING (product_id) WHERE sale_date > (SELECT min(ends_on) FROM promotions) OR sale_date IS NULL;
SELECT net_amount FROM sales WHERE sale_date > (SELECT min(ends_on) FROM promotions) - 1 ORDER BY 1 DESC LIMIT 3;
SELECT max(net) FROM (SELECT sum(net_amount) AS net FROM sales WHERE sale_date > (SELECT min(ends_on) FROM promotions) - 1 GROUP BY site_id, receipt_id) b;
SELECT count(*), sum(d.quantity) FROM shipments h LEFT JOIN deliveries d USING (shipment_id, product_id) WHERE h.ship_date > (SELECT min(ends_on) FROM promotions);

-- name: volatile_date_bound_stays_in_the_residual
-- fragment: sales by[sale_date]
SELECT count(*) FROM sales WHERE sale_date > (SELECT min(ends_on) FROM promotions WHERE random() < 2);

-- name: where_restricts_a_table_only_through_joins_that_preserve_it
SELECT count(*), count(s.site_id) FROM products p LEFT JOIN sales s USING (product_id) WHERE s.site_id = 5;
SELECT count(*), count(s.site_id) FROM sales s RIGHT JOIN calendar c ON c.calendar_date = s.sale_date WHERE s.site_id = 1;
SELECT count(*), count(s.site_id) FROM sales s FULL JOIN sites t ON t.site_id = s.site_id WHERE s.site_id = 1;
SELECT count(*), count(p.product_id) FROM sales s LEFT JOIN products p USING (product_id) WHERE s.site_id = 1;
SELECT count(*) FROM (SELECT * FROM sales ORDER BY site_id, receipt_id, line_number LIMIT 20) s WHERE site_id = 2;
SELECT count(*), (SELECT count(*) FROM sales) FROM sales WHERE site_id = 1;

-- name: quotient_is_compared_in_the_scan
-- fragment: sales where[case((quantity > 0.000), (cast(net_amount) < cast((quantity * 1.5))), case((quantity < 0.000), (cast(net_amount) > cast((quantity * 1.5))), null))]
SELECT count(*) FROM sales WHERE net_amount / nullif(quantity, 0) < 1.5;

-- name: compared_quotients
SELECT net_amount / nullif(quantity, 0) >= 2, 0.25 <> discount_amount / nullif(-net_amount, 0), net_amount / -4 = -1.25,
  net_amount / nullif(quantity, 0) > 0.333333333333333333, line_number / 4.0 <= 0.5, count(*) FROM sales GROUP BY 1, 2, 3, 4, 5;
SELECT channel, count(*) FROM sales WHERE quantity <> 0 AND net_amount / quantity BETWEEN 0 AND 3 GROUP BY 1;
SELECT sum(CASE WHEN quantity = 0 THEN 0 WHEN net_amount / quantity > 2.5 THEN 1 ELSE 2 END) FROM sales;
SELECT net_amount / nullif(quantity, 0) > 2, count(*) FROM sales GROUP BY net_amount / nullif(quantity, 0)
  HAVING net_amount / nullif(quantity, 0) < 5;
SELECT DISTINCT net_amount / nullif(quantity, 0) > 2 FROM sales ORDER BY net_amount / nullif(quantity, 0) > 2;

-- Joins and subqueries. All statements of a case must give the fragments that it lists.

-- name: snowflake
-- fragment: sales by[suppliers[products[product_id].supplier_id].country] measures[SUM(net_amount)] where[is_not_null(products[product_id].product_id), is_not_null(suppliers[products[product_id].supplier_id].supplier_id), products[product_id].is_perishable]
SELECT u.country, sum(s.net_amount) FROM sales s JOIN products p ON p.product_id = s.product_id
  JOIN suppliers u ON u.supplier_id = p.supplier_id WHERE p.is_perishable
  GROUP BY 1;
SELECT u.country, sum(s.net_amount) FROM suppliers u, products p, sales s
  WHERE p.product_id = s.product_id AND p.supplier_id = u.supplier_id AND p.is_perishable = true
  GROUP BY 1;
SELECT d.country, sum(s.net_amount) FROM sales s LEFT JOIN (SELECT product_id AS id, country, is_perishable
  FROM products JOIN suppliers USING (supplier_id)) d ON d.id = s.product_id
  WHERE d.is_perishable GROUP BY 1;

-- name: left_lookup
-- fragment: sales by[promotions[promotion_id].mechanic] measures[COUNT() if[is_not_null(promotions[promotion_id].promotion_id)]]
SELECT m.mechanic, count(*), count(m.campaign) FROM sales s LEFT JOIN promotions m USING (promotion_id) LEFT JOIN
  products p USING (product_id) GROUP BY 1;

-- name: left_lookup_with_condition
SELECT m.promotion_id, m.label, count(*) FROM sales s LEFT JOIN (SELECT *, 'x' AS label
  FROM promotions WHERE mechanic = 'coupon') m ON m.promotion_id = s.promotion_id AND s.sale_date <= m.ends_on
  GROUP BY 1, 2;

-- name: attributes_of_a_key_stay_at_the_hub
-- fragment: sales by[product_id] measures[SUM(net_amount)] where[is_not_null(products[product_id].product_id)]
SELECT p.product_id, p.product_name, sum(s.net_amount) AS net FROM sales s
  JOIN products p ON p.product_id = s.product_id GROUP BY 1, 2 ORDER BY net DESC, 1 LIMIT 3;

-- name: semi_join_on_reference_key
-- fragment: sales where[(promotions[promotion_id].mechanic = coupon), is_not_null(promotions[promotion_id].promotion_id)]
SELECT count(*) FROM sales WHERE promotion_id IN (SELECT promotion_id FROM promotions WHERE mechanic = 'coupon');
SELECT count(*) FROM sales s WHERE EXISTS (SELECT 1 FROM promotions m WHERE m.promotion_id = s.promotion_id AND mechanic
  = 'coupon');
SELECT count(*) FROM sales JOIN promotions USING (promotion_id) WHERE mechanic = 'coupon';

-- name: anti_join_on_reference_key
-- fragment: sales where[is_null(products[product_id].product_id)]
SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM products p WHERE p.product_id = s.product_id);
SELECT count(*) FROM sales s WHERE product_id NOT IN (SELECT product_id FROM products);
SELECT count(*) FROM sales s LEFT JOIN products p ON p.product_id = s.product_id WHERE p.product_id IS NULL;

-- name: not_in_with_nulls
SELECT count(*) FROM sales WHERE promotion_id NOT IN (SELECT promotion_id FROM promotions WHERE mechanic = 'coupon');
SELECT count(*) FROM sales WHERE promotion_id NOT IN (SELECT promotion_id FROM promotions WHERE mechanic = 'none');
SELECT count(*) FROM sales WHERE (site_id, customer_id) NOT IN (SELECT site_id, customer_id
  FROM sales WHERE quantity < 0 AND channel = 'online');

-- name: site_table_lookup
-- fragment: sales by[sites[$site].region] measures[SUM((quantity * stock[$site, product_id].unit_cost))] where[is_not_null(stock[$site, product_id].site_id)] sites[is_not_null(sites[$site].site_id)]
SELECT t.region, sum(s.quantity * k.unit_cost) FROM sales s JOIN stock k ON k.site_id = s.site_id AND k.product_id =
  s.product_id JOIN sites t ON t.site_id = s.site_id GROUP BY 1;
SELECT t.region, sum(s.quantity * k.unit_cost) FROM stock k, sites t, sales s
  WHERE k.site_id = t.site_id AND t.site_id = s.site_id AND k.product_id = s.product_id
  GROUP BY 1;

-- name: site_table_lookup_of_raw_rows
-- fragment: sales by[receipt_id, stock[$site, product_id].on_hand] dates[2026-01-01, 2026-01-02]
SELECT s.receipt_id, k.on_hand FROM sales s LEFT JOIN stock k USING (site_id, product_id)
  WHERE s.sale_date = '2026-01-01';

-- name: filter_passes_aggregate_through_lookup
-- fragment: sales by[$site] measures[SUM(net_amount)] sites[(sites[$site].region = North), is_not_null(sites[$site].site_id)]
SELECT t.site_name, x.net FROM (SELECT site_id, sum(net_amount) AS net FROM sales
  GROUP BY 1) x JOIN sites t USING (site_id) WHERE t.region = 'North';
SELECT t.site_name, sum(s.net_amount) FROM sites t LEFT JOIN sales s USING (site_id)
  WHERE t.region = 'North' GROUP BY 1;
SELECT t.site_name, (SELECT sum(net_amount) FROM sales s WHERE s.site_id = t.site_id)
  FROM sites t WHERE t.region = 'North';

-- name: basket_affinity
-- fragment: derived[products, sales] per[receipt_id] by[products[$c6].category] sites[(sites[$site].region = North), is_not_null(sites[$site].site_id)]
SELECT p.category, count(*) FROM sales a JOIN sales b ON b.site_id = a.site_id AND b.receipt_id = a.receipt_id
  JOIN products p ON p.product_id = b.product_id JOIN sites t ON t.site_id = a.site_id
  WHERE a.product_id = 3 AND t.region = 'North' GROUP BY 1;

-- name: site_local_anti_join
-- fragment: derived[sales, stock] by[$site] where[not($c12)] sites[($site < 3)]
SELECT k.site_id, count(*) FROM stock k WHERE k.site_id < 3 AND NOT EXISTS (SELECT 1
  FROM sales s WHERE s.site_id = k.site_id AND s.product_id = k.product_id AND s.sale_date >= '2026-07-01')
  GROUP BY 1;

-- name: site_local_semi_join
-- fragment: derived[sales] per[receipt_id] measures[SUM($c2)] where[$c14]
SELECT sum(net_amount) FROM sales WHERE (site_id, receipt_id) IN (SELECT site_id, receipt_id
  FROM sales WHERE product_id = 3);

-- name: basket_size_histogram
-- fragment: derived[sales] per[receipt_id] by[$c6] sites[($site <> 2)]
SELECT line_count, count(*) FROM (SELECT site_id, receipt_id, count(*) AS line_count
  FROM sales WHERE site_id <> 2 GROUP BY 1, 2) t GROUP BY 1;

-- name: stock_cover
-- fragment: derived[sales, stock] by[$site] measures[SUM($c12), SUM($c2), COUNT() if[is_not_null($c12)]]
SELECT k.site_id, sum(k.on_hand), sum(v.sold) FROM stock k LEFT JOIN (SELECT site_id, product_id, sum(quantity) AS sold
  FROM sales GROUP BY 1, 2) v USING (site_id, product_id) GROUP BY 1;

-- name: join_of_site_totals_is_not_derived
-- fragment: sales by[$site] measures[SUM(net_amount)]
-- fragment: stock by[$site] measures[SUM(on_hand)]
SELECT site_id, a.net, b.units FROM (SELECT site_id, sum(net_amount) AS net
  FROM sales GROUP BY 1) a FULL JOIN (SELECT site_id, sum(on_hand) AS units
  FROM stock GROUP BY 1) b USING (site_id);

-- name: cross_site_join
-- fragment: shipments by[destination_site_id, product_id, shipment_id] measures[SUM(quantity)] where[(products[product_id].department = D1), is_not_null(products[product_id].product_id)]
-- fragment: deliveries by[product_id, shipment_id] measures[SUM(quantity)] where[(products[product_id].department = D1), is_not_null(products[product_id].product_id)]
SELECT h.destination_site_id, sum(h.quantity), sum(d.quantity), count(*) FILTER (WHERE d.shipment_id IS NULL)
  FROM shipments h LEFT JOIN deliveries d ON d.shipment_id = h.shipment_id AND d.product_id = h.product_id
  JOIN products p ON p.product_id = h.product_id WHERE p.department = 'D1'
  GROUP BY 1;

-- name: one_to_many_join
-- fragment: sales by[sale_date] measures[SUM(quantity)]
SELECT m.campaign, sum(s.quantity * m.promotion_id), count(*) FROM sales s
  JOIN promotions m ON s.sale_date BETWEEN m.starts_on AND m.ends_on GROUP BY 1;

-- name: lateral_join
SELECT t.site_id, x.product_id, x.net FROM sites t LEFT JOIN LATERAL (SELECT product_id, sum(net_amount) AS net
  FROM sales s WHERE s.site_id = t.site_id GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2) x ON x.net > 50;
SELECT n, sum(s.net_amount) FROM sales s, generate_series(1, s.line_number) n GROUP BY 1;

-- name: recursive_query
-- fragment: sales measures[MIN(product_id)]
-- fragment: sales by[line_number, product_id] sites[($site = 1)]
WITH RECURSIVE chain(id, depth) AS (SELECT min(product_id), 0 FROM sales
  UNION SELECT s.product_id, depth + 1 FROM chain JOIN sales s ON s.line_number = chain.id AND s.site_id = 1
  WHERE depth < 2) SELECT depth, count(*) FROM chain GROUP BY 1;

-- name: full_join_in_correlated_subquery
SELECT count(*) FROM sites t WHERE EXISTS (SELECT 1 FROM (SELECT count(*) AS pairs
  FROM sales s FULL JOIN products p USING (product_id)) x WHERE pairs % t.site_id = 0);
SELECT t.site_id, (SELECT count(*) FROM (SELECT * FROM stock WHERE site_id = t.site_id) k FULL JOIN products p USING
  (product_id)) FROM sites t;

-- name: date_bound_follows_inequality
-- fragment: shipments by[ship_date, shipment_id] dates[2026-06-01, 2026-07-01]
-- fragment: deliveries by[delivery_date, shipment_id] dates[2026-06-01, *]
SELECT count(*) FROM shipments h JOIN deliveries d ON d.shipment_id = h.shipment_id AND d.delivery_date >= h.ship_date
  WHERE h.ship_date BETWEEN '2026-06-01' AND '2026-06-30';
SELECT count(*) FROM shipments h LEFT JOIN deliveries d ON d.shipment_id = h.shipment_id AND h.ship_date < d.delivery_date
  WHERE h.ship_date BETWEEN '2026-06-01' AND '2026-06-30';

-- name: receipt_totals_have_the_dates_of_their_fragment
-- fragment: derived[sales] per[receipt_id] by[$c8] dates[2026-01-01, *]
SELECT net, count(*) FROM (SELECT sum(net_amount) AS net FROM sales WHERE sale_date >= '2026-01-01'
  GROUP BY site_id, receipt_id) t GROUP BY 1;

-- name: receipt_totals_with_a_calendar_join
SELECT net, count(*) FROM (SELECT sum(net_amount) AS net FROM sales JOIN calendar ON calendar_date = sale_date
  WHERE fiscal_quarter = 1 AND sale_date > '2025-12-29' GROUP BY site_id, receipt_id, is_holiday) t GROUP BY 1;

-- name: self_join_on_equal_dates_is_sliced
SELECT b.product_id, count(*) FROM sales a JOIN sales b ON b.site_id = a.site_id AND b.receipt_id = a.receipt_id
  WHERE a.sale_date >= '2026-01-01' AND b.sale_date >= '2026-01-01' GROUP BY 1;

-- name: self_join_on_different_dates_is_not_sliced
-- fragment: derived[sales]
SELECT count(*) FROM sales a JOIN sales b ON b.site_id = a.site_id AND b.receipt_id = a.receipt_id
  WHERE a.sale_date >= '2026-01-01';

-- name: self_join_across_receipts_has_no_transaction_key
-- fragment: derived[sales] dates[2026-01-01, *]
SELECT count(*) FROM sales a JOIN sales b ON b.site_id = a.site_id AND b.customer_id = a.customer_id
  WHERE a.sale_date >= '2026-01-01' AND b.sale_date >= '2026-01-01';

-- name: subquery_on_the_site_alone_is_aggregated
-- fragment: sales by[$site] measures[SUM(net_amount)] dates[2026-06-01, *]
-- fragment: sales by[$site] dates[*, 2026-01-01]
SELECT sum(net_amount) FROM sales WHERE sale_date >= '2026-06-01'
  AND site_id IN (SELECT site_id FROM sales WHERE sale_date < '2026-01-01' GROUP BY 1);
SELECT sum(net_amount) FROM sales s WHERE sale_date >= '2026-06-01'
  AND NOT EXISTS (SELECT FROM sales o WHERE o.site_id = s.site_id AND o.sale_date < '2026-01-01');

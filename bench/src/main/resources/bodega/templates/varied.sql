-- A workload of many SQL forms, as people and BI tools spell them. The format is that of standard.sql.
-- A floating-point statistic is cast to numeric, because its last digits depend on the order of the rows.

-- template: pivot_plain, roll-up, 60
-- fields: region district store store_cluster store_format department category subcategory supplier private_label
-- fields: mechanic sales_channel sale_month sale_week sale_day fiscal_week region_and_format year_month iso_weekday
-- fields: net units margin margin_percent cost discount gross line_count mean_price discount_rate baskets customers
-- fields: one_channel promoted_only without_returns one_supplier in_store iso_weekend
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: pivot_calculated, roll-up, 40
-- fields: region department category sales_channel region_and_format store_label department_upper brand_initial
-- fields: label_and_channel price_position mission year_month sale_quarter iso_weekday iso_week timestamp_day
-- fields: amount_bin store_age net units max_unit_price mean_unit_price discount_rate net_with_tax markdown
-- fields: own_promoted_net absolute_units return_lines line_deviation float_net first_brand last_channel
-- fields: below_cost deep_discount name_search promoted_or_own in_store iso_weekend
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- Ordinary roll-ups.

-- template: headline_figures, roll-up, 14
SELECT coalesce(sum(s.net_amount), 0) AS "Net Sales", sum(s.net_amount) - sum(s.cost_amount) AS "Margin", count(1) AS "Lines"
FROM sales s {joins}
WHERE 1 = 1 AND s.sale_date {period} {stores} {products};

-- template: district_league, roll-up, 12
SELECT t.district, sum(s.net_amount) AS net, rank() OVER (ORDER BY sum(s.net_amount) DESC) AS net_rank
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.district
ORDER BY net_rank, t.district;

-- template: department_share, roll-up, 12
SELECT p.department, sum(s.net_amount) AS net,
       round(100 * sum(s.net_amount) / nullif(sum(sum(s.net_amount)) OVER (), 0), 1) AS share_percent
FROM sales s {joins}
WHERE s.sale_date {period} {stores}
GROUP BY p.department
ORDER BY net DESC, p.department;

-- template: wrapped_daily_channels, roll-up, 12
SELECT "source"."day" AS "day", "source"."channel" AS "channel", sum("source"."net") AS "sum"
FROM (SELECT s.sale_date AS "day", s.channel AS "channel", s.net_amount AS "net"
      FROM sales s {joins}
      WHERE TRUE {stores} {products}) AS "source"
WHERE "source"."day" {period}
GROUP BY "source"."day", "source"."channel"
ORDER BY "source"."day" ASC, "source"."channel" ASC;

-- template: category_subtotals, roll-up, 8
SELECT p.department, p.category, grouping(p.department, p.category) AS subtotal_level,
       sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY ROLLUP (p.department, p.category)
ORDER BY 3, 1, 2;

-- template: comma_join_formats, roll-up, 10
SELECT t.store_format, p.department, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s, sites t, products p
WHERE t.site_id = s.site_id AND p.product_id = s.product_id AND s.sale_date {period} {stores} {products}
GROUP BY t.store_format, p.department
ORDER BY t.store_format, p.department;

-- template: campaign_outer_join, roll-up, 7
SELECT coalesce(m.campaign, '(none)') AS campaign_name, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s
LEFT JOIN products p ON p.product_id = s.product_id {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY 1
ORDER BY 2 DESC, 1;

-- template: waste_by_store_format, roll-up, 4
SELECT t.store_format, sum(s.waste_quantity * p.list_price) AS waste_value, count(*) FILTER (WHERE s.on_hand <= 0) AS stockouts
FROM stock_daily s {joins}
WHERE s.stock_date {stock_period} AND t.site_type = 'store' {stores} {products}
GROUP BY 1 ORDER BY 1;

-- Top N over long periods.

-- template: bestsellers_long, roll-up, 3
SELECT p.product_id, p.product_name, p.brand, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY p.product_id, p.product_name, p.brand
ORDER BY net DESC, p.product_id
LIMIT {limit};

-- template: bestsellers_then_names, roll-up, 1.5
WITH best AS (SELECT s.product_id, sum(s.quantity) AS units
              FROM sales s {joins}
              WHERE s.sale_date {long_period} {stores} {products}
              GROUP BY s.product_id
              ORDER BY units DESC, s.product_id
              FETCH FIRST {limit} ROWS ONLY)
SELECT best.product_id, item.product_name, best.units
FROM best LEFT JOIN products item USING (product_id)
ORDER BY best.units DESC, best.product_id;

-- template: brand_margin_leaders, roll-up, 3
SELECT coalesce(p.brand, 'Unbranded') AS brand_name, sum(s.net_amount - s.cost_amount) AS margin, max(s.sale_date) AS last_day
FROM sales s {joins}
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY 1
HAVING sum(s.quantity) > {amount}
ORDER BY 2 DESC, 1
LIMIT {limit};

-- template: top_three_per_department, roll-up, 1.5
SELECT department, product_id, net, net_rank
FROM (SELECT p.department, s.product_id, sum(s.net_amount) AS net,
             row_number() OVER (PARTITION BY p.department ORDER BY sum(s.net_amount) DESC, s.product_id) AS net_rank
      FROM sales s {joins}
      WHERE s.sale_date {long_period} {stores}
      GROUP BY p.department, s.product_id) ranked
WHERE net_rank <= 3
ORDER BY department, net_rank;

-- template: top_brand_trends, roll-up, 1
SELECT p.brand, CAST(date_trunc('month', s.sale_date) AS date) AS month_start, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {long_period} {stores}
  AND p.brand IN (SELECT p.brand
                  FROM sales s {joins}
                  WHERE s.sale_date {long_period} AND p.brand IS NOT NULL {stores}
                  GROUP BY p.brand
                  ORDER BY sum(s.net_amount) DESC, p.brand
                  LIMIT 5)
GROUP BY 1, 2 ORDER BY 1, 2;

-- Periods side by side, and rolling windows.

-- template: supplier_periods_union, roll-up, 2.5
SELECT 'current' AS period_name, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {short_period} AND p.supplier_id = {supplier} {stores}
UNION ALL
SELECT 'previous', sum(s.net_amount), sum(s.quantity)
FROM sales s {joins}
WHERE s.sale_date {previous_short_period} AND p.supplier_id = {supplier} {stores}
UNION ALL
SELECT 'last year', sum(s.net_amount), sum(s.quantity)
FROM sales s {joins}
WHERE s.sale_date {short_period_last_year} AND p.supplier_id = {supplier} {stores}
ORDER BY 1;

-- template: category_quarter_columns, roll-up, 2.5
SELECT p.subcategory,
       sum(CASE WHEN extract(quarter FROM s.sale_date) = 1 THEN s.net_amount END) AS q1,
       sum(CASE WHEN extract(quarter FROM s.sale_date) = 2 THEN s.net_amount END) AS q2,
       sum(CASE WHEN extract(quarter FROM s.sale_date) = 3 THEN s.net_amount END) AS q3,
       sum(CASE WHEN extract(quarter FROM s.sale_date) = 4 THEN s.net_amount END) AS q4
FROM sales s {joins}
WHERE s.sale_date > {today} - 365 AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- template: category_growth_join, roll-up, 2.5
WITH this_year AS (SELECT t.region, sum(s.net_amount) AS net
                   FROM sales s {joins}
                   WHERE s.sale_date {short_period} AND p.category = {category} {stores}
                   GROUP BY 1),
     last_year AS (SELECT t.region, sum(s.net_amount) AS net
                   FROM sales s {joins}
                   WHERE s.sale_date {short_period_last_year} AND p.category = {category} {stores}
                   GROUP BY 1)
SELECT region, this_year.net, last_year.net AS net_last_year,
       round(100 * (this_year.net - last_year.net) / nullif(last_year.net, 0), 1) AS growth_percent
FROM this_year FULL JOIN last_year USING (region)
ORDER BY region;

-- template: seven_day_average, roll-up, 3
SELECT sale_date, net, round(avg(net) OVER (ORDER BY sale_date ROWS BETWEEN 6 PRECEDING AND CURRENT ROW), 2) AS mean_7_days,
       sum(net) OVER (ORDER BY sale_date) AS running_net
FROM (SELECT s.sale_date, sum(s.net_amount) AS net
      FROM sales s {joins}
      WHERE s.sale_date {long_period} {stores} {products}
      GROUP BY 1) daily
ORDER BY sale_date;

-- template: trailing_weeks_range_join, roll-up, 0.7
SELECT days.calendar_date, sum(s.net_amount) AS net_28_days
FROM sales s {joins}
JOIN calendar days ON s.sale_date BETWEEN days.calendar_date - 27 AND days.calendar_date
WHERE days.calendar_date {last_28_days} AND days.day_of_week = 7 AND s.sale_date >= {today} - 56 {stores} {assortment}
GROUP BY 1 ORDER BY 1;

-- Expressions over several columns.

-- template: unit_price_range, roll-up, 2
SELECT p.subcategory,
       min(s.net_amount / s.quantity) AS min_price, max(s.net_amount / s.quantity) AS max_price,
       sum(s.net_amount) / sum(s.quantity) AS mean_price
FROM sales s {joins}
WHERE s.sale_date {period} AND s.quantity > 0 AND p.department = {department} {stores}
GROUP BY 1 ORDER BY 1;

-- template: deepest_discounts, roll-up, 1.5
SELECT t.region, s.channel,
       max(s.discount_amount / nullif(s.net_amount + s.discount_amount, 0)) AS max_discount_rate,
       round(avg(s.net_amount / nullif(s.quantity * p.list_price, 0)), 3) AS mean_price_index
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- template: funded_discounts, roll-up, 2
SELECT p.department,
       sum(CASE WHEN m.funding_supplier_id = p.supplier_id THEN s.discount_amount
                WHEN m.mechanic = 'coupon' AND s.customer_id IS NOT NULL THEN 0.5 * s.discount_amount
                ELSE 0 END) AS funded,
       sum(s.discount_amount) FILTER (WHERE s.sale_date - m.starts_on < 3) AS launch_discount
FROM sales s {joins}
WHERE s.sale_date {period} {stores}
GROUP BY 1 ORDER BY 1;

-- template: concatenated_labels, roll-up, 2.5
SELECT t.region || ': ' || p.department || ' (' || s.channel || ')' AS series_name, sum(s.net_amount)::numeric(16, 2) AS net
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- template: traffic_heat_map, roll-up, 2.5
SELECT extract(dow FROM s.sold_at)::integer AS weekday, date_part('hour', s.sold_at)::integer AS sale_hour,
       count(*) AS line_count, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sold_at::date {short_period} {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- template: line_value_spread, roll-up, 1.5
SELECT p.department, round(avg(s.net_amount), 2) AS mean_line,
       CAST(stddev(s.net_amount) AS numeric(14, 4)) AS line_deviation,
       CAST(stddev_pop(s.quantity) FILTER (WHERE s.promotion_id IS NULL) AS numeric(14, 5)) AS regular_quantity_deviation
FROM sales s {joins}
WHERE s.sale_date {period} {stores}
GROUP BY 1 ORDER BY 1;

-- template: geometric_mean_price, roll-up, 0.8
SELECT p.subcategory,
       CAST(exp(avg(ln(s.net_amount::float8 / s.quantity::float8))) AS numeric(14, 4)) AS geometric_mean,
       CAST(sqrt(avg(power(s.net_amount::float8, 2))) AS numeric(14, 4)) AS root_mean_square
FROM sales s {joins}
WHERE s.sale_date {period} AND s.quantity > 0 AND s.net_amount > 0 AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- template: store_names_by_max, roll-up, 3
SELECT s.site_id, max(t.site_name) AS site_name, min(t.region) AS region, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY s.site_id
ORDER BY net DESC, s.site_id
LIMIT {limit};

-- template: single_value_attributes, roll-up, 1.5
SELECT p.category, CASE WHEN min(p.brand) = max(p.brand) THEN min(p.brand) ELSE '*' END AS brand,
       min(s.channel) AS first_channel, max(p.product_name) AS last_product, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {period} AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- Receipts.

-- template: companion_products, distinct, 0.6
SELECT other.product_id, count(DISTINCT (s.site_id, s.receipt_id)) AS baskets
FROM sales s {joins}
JOIN sales other ON other.site_id = s.site_id AND other.receipt_id = s.receipt_id AND other.product_id <> s.product_id
WHERE s.sale_date {short_period} AND other.sale_date {short_period} AND s.product_id = {product} {stores}
GROUP BY 1 ORDER BY 2 DESC, 1
LIMIT {limit};

-- template: category_affinity, distinct, 0.4
SELECT item.department, count(*) AS pair_count, sum(other.net_amount) AS net
FROM sales s {joins}
JOIN sales other ON other.site_id = s.site_id AND other.receipt_id = s.receipt_id AND other.sale_date = s.sale_date
JOIN products item ON item.product_id = other.product_id
WHERE s.sale_date {stock_period} AND p.subcategory = {subcategory} AND item.category <> p.category {stores}
GROUP BY 1 ORDER BY 2 DESC, 1;

-- template: promotion_halo, distinct, 0.4
SELECT p.department, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date {promotion_period} {stores}
  AND EXISTS (SELECT 1 FROM sales other
              WHERE other.site_id = s.site_id AND other.receipt_id = s.receipt_id
                AND other.sale_date {promotion_period} AND other.promotion_id = {promotion})
GROUP BY 1 ORDER BY 1;

-- template: basket_size_bands, distinct, 1.2
SELECT CASE WHEN line_count = 1 THEN '1' WHEN line_count <= 5 THEN '2-5' ELSE '6+' END AS size_band,
       count(*) AS baskets, round(avg(total), 2) AS mean_total
FROM (SELECT s.site_id, s.receipt_id, count(*) AS line_count, sum(s.net_amount) AS total
      FROM sales s {joins}
      WHERE s.sale_date {short_period} {stores}
      GROUP BY s.site_id, s.receipt_id) receipts
GROUP BY 1 ORDER BY 1;

-- template: basket_penetration, distinct, 0.8
WITH receipts AS (SELECT s.site_id, s.receipt_id, min(s.channel) AS channel, sum(s.net_amount) AS total,
                         max(CASE WHEN p.category = {category} THEN 1 ELSE 0 END) AS has_category
                  FROM sales s {joins}
                  WHERE s.sale_date {stock_period} {stores}
                  GROUP BY 1, 2)
SELECT channel, count(*) AS baskets, sum(has_category) AS category_baskets,
       round(avg(total) FILTER (WHERE has_category = 1), 2) AS mean_category_basket
FROM receipts
GROUP BY 1 ORDER BY 1;

-- template: concatenated_receipt_count, distinct, 0.8
SELECT t.store_format, count(DISTINCT CAST(s.site_id AS text) || '-' || CAST(s.receipt_id AS text)) AS baskets
FROM sales s {joins}
WHERE s.sale_date {stock_period} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- Customers.

-- template: customer_lines, roll-up, 1.2
SELECT s.sold_at, t.site_name, s.receipt_id, s.line_number, p.product_name, s.quantity, s.net_amount
FROM sales s {joins}
WHERE s.customer_id = {customer} AND s.sale_date {long_period}
ORDER BY s.sold_at DESC, s.site_id, s.receipt_id, s.line_number
LIMIT 200;

-- template: customer_receipts, roll-up, 0.6
SELECT s.site_id, s.receipt_id, min(s.sold_at) AS sold_at, count(*) AS line_count, sum(s.net_amount) AS total
FROM sales s
WHERE s.customer_id IN ({customer}) AND s.sale_date > {today} - 365
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2
LIMIT {limit};

-- template: customer_lifetime, distinct, 0.3
SELECT min(s.sale_date) AS first_day, max(s.sale_date) AS last_day, count(DISTINCT s.site_id) AS stores, sum(s.net_amount) AS net
FROM sales s
WHERE s.customer_id = {customer};

-- template: visit_frequency, distinct, 0.7
SELECT least(visit_days, 10) AS visit_band, count(*) AS customers, sum(total) AS net
FROM (SELECT s.customer_id, count(DISTINCT s.sale_date) AS visit_days, sum(s.net_amount) AS total
      FROM sales s {joins}
      WHERE s.sale_date {short_period} AND s.customer_id IS NOT NULL {stores} {products}
      GROUP BY 1) cards
GROUP BY 1 ORDER BY 1;

-- template: spend_deciles, percentile, 0.4
SELECT decile, count(*) AS customers, sum(total) AS net, min(total) AS min_total
FROM (SELECT sum(s.net_amount) AS total, ntile(10) OVER (ORDER BY sum(s.net_amount) DESC, s.customer_id) AS decile
      FROM sales s {joins}
      WHERE s.sale_date {short_period} AND s.customer_id IS NOT NULL {stores} {assortment}
      GROUP BY s.customer_id) cards
GROUP BY 1 ORDER BY 1;

-- template: lapsed_category_buyers, distinct, 0.4
SELECT count(*) AS customers
FROM (SELECT s.customer_id
      FROM sales s {joins}
      WHERE s.sale_date {previous_short_period} AND s.customer_id IS NOT NULL AND p.category = {category} {stores}
      EXCEPT
      SELECT s.customer_id
      FROM sales s {joins}
      WHERE s.sale_date {short_period} AND p.category = {category} {stores}) lapsed;

-- Window functions over lines.

-- template: first_scanned_departments, distinct, 0.3
SELECT department, count(*) AS baskets, sum(receipt_total) AS net
FROM (SELECT p.department, row_number() OVER (PARTITION BY s.site_id, s.receipt_id ORDER BY s.line_number) AS line_index,
             sum(s.net_amount) OVER (PARTITION BY s.site_id, s.receipt_id) AS receipt_total
      FROM sales s {joins}
      WHERE s.sale_date = {today} - 1 {stores}) receipt_lines
WHERE line_index = 1
GROUP BY 1 ORDER BY 1;

-- template: repurchase_interval, distinct, 0.4
SELECT least(gap_days, 30) AS gap_band, count(*) AS purchases
FROM (SELECT s.sale_date - lag(s.sale_date) OVER (PARTITION BY s.customer_id ORDER BY s.sale_date) AS gap_days
      FROM sales s {joins}
      WHERE s.sale_date {long_period} AND s.product_id = {product} AND s.customer_id IS NOT NULL {stores}) gaps
WHERE gap_days > 0
GROUP BY 1 ORDER BY 1;

-- template: latest_price_by_store, roll-up, 0.6
SELECT DISTINCT ON (s.site_id) s.site_id, s.sold_at, round(s.net_amount / s.quantity, 2) AS unit_price
FROM sales s {joins}
WHERE s.sale_date {last_28_days} AND s.product_id = {product} AND s.quantity > 0 {stores}
ORDER BY s.site_id, s.sold_at DESC, s.receipt_id DESC, s.line_number DESC;

-- Supply.

-- template: undelivered_not_exists, cross-site-join, 0.5
SELECT s.destination_site_id, count(*) AS line_count, sum(s.quantity) AS units, min(s.ship_date) AS oldest_day
FROM shipments s
WHERE s.site_id = {warehouse} AND s.ship_date {last_28_days}
  AND NOT EXISTS (SELECT 1 FROM deliveries d WHERE d.shipment_id = s.shipment_id AND d.product_id = s.product_id)
GROUP BY 1 ORDER BY 1;

-- template: undelivered_outer_join, cross-site-join, 0.5
SELECT p.department, count(*) AS line_count, sum(s.quantity * p.list_price) AS list_value
FROM shipments s {joins}
LEFT JOIN deliveries d
  ON d.site_id = s.destination_site_id AND d.shipment_id = s.shipment_id AND d.product_id = s.product_id
WHERE s.site_id = {warehouse} AND s.ship_date {stock_period} AND d.shipment_id IS NULL
GROUP BY 1 ORDER BY 1;

-- template: undelivered_not_in, cross-site-join, 0.3
SELECT s.shipment_id, s.destination_site_id, s.ship_date, sum(s.quantity) AS units
FROM shipments s
WHERE s.site_id = {warehouse} AND s.ship_date >= {today} - 14
  AND s.shipment_id NOT IN (SELECT d.shipment_id FROM deliveries d WHERE d.delivery_date >= {today} - 14)
GROUP BY 1, 2, 3 ORDER BY 3, 1, 2
LIMIT {limit};

-- template: stock_without_sales, distinct, 0.6
SELECT p.category, count(*) AS item_count, sum(s.on_hand * s.unit_cost) AS stock_value
FROM stock s {joins}
WHERE s.on_hand > 0 AND t.site_type = 'store' AND p.department = {department} {stores}
  AND NOT EXISTS (SELECT 1 FROM sales sold
                  WHERE sold.site_id = s.site_id AND sold.product_id = s.product_id AND sold.sale_date {last_28_days})
GROUP BY 1 ORDER BY 3 DESC, 1;

-- template: store_idle_stock, distinct, 0.6
SELECT s.product_id, p.product_name, s.on_hand * s.unit_cost AS stock_value
FROM stock s
JOIN products p ON p.product_id = s.product_id
LEFT JOIN (SELECT product_id, sum(quantity) AS units
           FROM sales
           WHERE site_id = {store} AND sale_date {short_period}
           GROUP BY product_id) sold ON sold.product_id = s.product_id
WHERE s.site_id = {store} AND s.on_hand > 0 AND coalesce(sold.units, 0) <= 0 {products}
ORDER BY stock_value DESC, s.product_id
LIMIT {limit};

-- Templates for evaluation only: do not tune the planner on them. The format is that of standard.sql.

-- template: district_by_mechanic, roll-up, 4
SELECT t.district, m.mechanic, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s
JOIN sites t ON t.site_id = s.site_id {join_products}
JOIN promotions m ON m.promotion_id = s.promotion_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.district, m.mechanic
ORDER BY t.district, m.mechanic;

-- template: perishables_by_warehouse_area, roll-up, 4
SELECT t.home_warehouse_id, p.is_perishable, sum(s.quantity) AS units, sum(s.cost_amount) AS cost
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.home_warehouse_id, p.is_perishable
ORDER BY t.home_warehouse_id, p.is_perishable;

-- template: quarterly_private_label, roll-up, 3
SELECT c.fiscal_year, c.fiscal_quarter, p.is_private_label,
       sum(s.net_amount) AS net,
       round(100 * (sum(s.net_amount) - sum(s.cost_amount)) / nullif(sum(s.net_amount), 0), 2) AS margin_percent
FROM sales s {join_sites}
JOIN products p ON p.product_id = s.product_id
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY c.fiscal_year, c.fiscal_quarter, p.is_private_label
ORDER BY c.fiscal_year, c.fiscal_quarter, p.is_private_label;

-- template: price_bands, roll-up, 3
SELECT CASE WHEN p.list_price < 2 THEN 'low' WHEN p.list_price < 6 THEN 'middle' ELSE 'high' END AS price_band,
       sum(s.net_amount) AS net,
       sum(s.quantity) AS units
FROM sales s {join_sites}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY CASE WHEN p.list_price < 2 THEN 'low' WHEN p.list_price < 6 THEN 'middle' ELSE 'high' END
ORDER BY CASE WHEN p.list_price < 2 THEN 'low' WHEN p.list_price < 6 THEN 'middle' ELSE 'high' END;

-- template: least_profitable_subcategories, roll-up, 4
SELECT p.subcategory, sum(s.net_amount - s.cost_amount) AS margin, sum(s.net_amount) AS net
FROM sales s {join_sites}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY p.subcategory
HAVING sum(s.net_amount) > 100
ORDER BY margin, p.subcategory
LIMIT {limit};

-- template: supplier_share_of_category, roll-up, 4
SELECT p.supplier_id,
       sum(s.net_amount) AS net,
       round(100 * sum(s.net_amount) / nullif(sum(sum(s.net_amount)) OVER (), 0), 2) AS share_percent
FROM sales s {join_sites}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND p.category = {category} {stores}
GROUP BY p.supplier_id
ORDER BY p.supplier_id;

-- template: markdowns_by_format, roll-up, 2
SELECT t.store_format, p.department, sum(s.discount_amount) AS discount, count(*) AS line_count
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND s.promotion_id IS NULL AND s.discount_amount > 0 {stores}
GROUP BY t.store_format, p.department
ORDER BY t.store_format, p.department;

-- template: week_over_week_by_channel, roll-up, 3
SELECT s.channel, c.week_start,
       sum(s.net_amount) AS net,
       sum(s.net_amount) - lag(sum(s.net_amount)) OVER (PARTITION BY s.channel ORDER BY c.week_start) AS net_change
FROM sales s {join_sites} {join_products}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY s.channel, c.week_start
ORDER BY s.channel, c.week_start;

-- template: year_over_year_by_cluster, roll-up, 2
SELECT t.store_cluster,
       sum(s.net_amount) FILTER (WHERE s.sale_date {short_period}) AS net,
       sum(s.net_amount) FILTER (WHERE s.sale_date {short_period_last_year}) AS net_last_year
FROM sales s
JOIN sites t ON t.site_id = s.site_id {join_products}
WHERE (s.sale_date {short_period} OR s.sale_date {short_period_last_year}) {stores} {products}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: weekday_hour_heatmap, roll-up, 1.5
SELECT c.day_of_week, extract(hour FROM s.sold_at) AS hour_of_day, sum(s.net_amount) AS net
FROM sales s {join_sites}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {short_period} {stores}
GROUP BY c.day_of_week, 2
ORDER BY c.day_of_week, 2;

-- template: stock_value_by_origin, roll-up, 1.5
SELECT u.country, sum(s.on_hand * s.unit_cost) AS stock_value
FROM stock s {join_sites}
JOIN products p ON p.product_id = s.product_id
JOIN suppliers u ON u.supplier_id = p.supplier_id
WHERE s.on_hand > 0 {stores} {products}
GROUP BY u.country
ORDER BY u.country;

-- template: daily_waste_by_format, roll-up, 1.5
SELECT s.stock_date, t.store_format, sum(s.waste_quantity) AS waste
FROM stock_daily s
JOIN sites t ON t.site_id = s.site_id {join_products}
WHERE s.stock_date {stock_period} {stores} {products}
GROUP BY s.stock_date, t.store_format
ORDER BY s.stock_date, t.store_format;

-- template: deliveries_by_source, roll-up, 1
SELECT s.source_site_id, p.is_perishable, sum(s.quantity) AS units
FROM deliveries s {join_sites}
JOIN products p ON p.product_id = s.product_id
WHERE s.delivery_date {short_period} {stores}
GROUP BY s.source_site_id, p.is_perishable
ORDER BY s.source_site_id, p.is_perishable;

-- template: basket_size_by_cluster, distinct, 2.5
SELECT t.store_cluster,
       count(DISTINCT (s.site_id, s.receipt_id)) AS baskets,
       round(sum(s.quantity) / count(DISTINCT (s.site_id, s.receipt_id)), 2) AS units_per_basket
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: category_customers, distinct, 1
SELECT t.store_format, count(DISTINCT s.customer_id) AS customers
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {short_period} AND p.category = {category} {stores}
GROUP BY t.store_format
ORDER BY t.store_format;

-- template: median_stock_by_region, percentile, 0.8
SELECT t.region, percentile_disc(0.5) WITHIN GROUP (ORDER BY s.on_hand) AS median_on_hand
FROM stock s
JOIN sites t ON t.site_id = s.site_id {join_products}
WHERE t.site_type = 'store' {stores} {products}
GROUP BY t.region
ORDER BY t.region;

-- template: in_transit_by_department, cross-site-join, 0.8
SELECT p.department, sum(s.quantity) AS units
FROM shipments s
JOIN products p ON p.product_id = s.product_id
WHERE s.ship_date {stock_period}
  AND NOT EXISTS (SELECT 1 FROM deliveries d
                  WHERE d.site_id = s.destination_site_id AND d.shipment_id = s.shipment_id
                    AND d.product_id = s.product_id)
GROUP BY p.department
ORDER BY p.department;

-- Each template starts with its name, class and weight. ChainParameters and QuerySession define the placeholders.
-- A result of several rows has a total order, and round() is applied only to quotients.

-- template: sales_total, roll-up, 5
SELECT sum(s.net_amount) AS net,
       sum(s.quantity) AS units,
       sum(s.net_amount - s.cost_amount) AS margin,
       count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products};

-- template: sales_by_region, roll-up, 8
SELECT t.region, sum(s.net_amount) AS net, sum(s.quantity) AS units, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.region
ORDER BY t.region;

-- template: sales_by_district, roll-up, 3
SELECT t.region, t.district,
       sum(s.net_amount) AS net,
       round(100 * (sum(s.net_amount) - sum(s.cost_amount)) / nullif(sum(s.net_amount), 0), 2) AS margin_percent
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.region, t.district
ORDER BY t.region, t.district;

-- template: sales_by_cluster, roll-up, 6
SELECT t.store_cluster, sum(s.net_amount) AS net, sum(s.quantity) AS units, sum(s.discount_amount) AS discount
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: sales_by_format_and_channel, roll-up, 2
SELECT t.store_format, s.channel, sum(s.net_amount) AS net, count(*) AS line_count
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores}
GROUP BY t.store_format, s.channel
ORDER BY t.store_format, s.channel;

-- template: store_ranking, roll-up, 4
SELECT t.site_id, t.site_name, sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY t.site_id, t.site_name
ORDER BY net DESC, t.site_id
LIMIT {limit};

-- template: sales_per_area, roll-up, 1
SELECT t.site_id, t.sales_area_m2, round(sum(s.net_amount) / t.sales_area_m2, 2) AS net_per_m2
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores}
GROUP BY t.site_id, t.sales_area_m2
ORDER BY t.site_id, t.sales_area_m2;

-- template: daily_sales, roll-up, 6
SELECT s.sale_date, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY s.sale_date
ORDER BY s.sale_date;

-- template: daily_sales_by_region, roll-up, 3
SELECT s.sale_date, t.region, sum(s.net_amount) AS net
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.sale_date {short_period} {stores} {products}
GROUP BY s.sale_date, t.region
ORDER BY s.sale_date, t.region;

-- template: weekly_sales_by_department, roll-up, 4
SELECT CAST(date_trunc('week', s.sale_date) AS date) AS week_start, p.department,
       sum(s.net_amount) AS net,
       sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {long_period} {stores}
GROUP BY 1, p.department
ORDER BY 1, p.department;

-- template: monthly_sales_by_region, roll-up, 2
SELECT CAST(date_trunc('month', s.sale_date) AS date) AS month_start, t.region,
       sum(s.net_amount) AS net,
       sum(s.discount_amount) AS discount
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY 1, t.region
ORDER BY 1, t.region;

-- template: fiscal_period_sales, roll-up, 2
SELECT c.fiscal_year, c.fiscal_period,
       sum(s.net_amount) AS net,
       round(100 * (sum(s.net_amount) - sum(s.cost_amount)) / nullif(sum(s.net_amount), 0), 2) AS margin_percent
FROM sales s {joins}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY c.fiscal_year, c.fiscal_period
ORDER BY c.fiscal_year, c.fiscal_period;

-- template: fiscal_week_by_cluster, roll-up, 1.5
SELECT c.fiscal_year, c.fiscal_week, t.store_cluster, sum(s.net_amount) AS net
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY c.fiscal_year, c.fiscal_week, t.store_cluster
ORDER BY c.fiscal_year, c.fiscal_week, t.store_cluster;

-- template: weekday_profile, roll-up, 1.5
SELECT c.day_of_week, c.is_holiday, sum(s.net_amount) AS net, count(*) AS line_count
FROM sales s {joins}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY c.day_of_week, c.is_holiday
ORDER BY c.day_of_week, c.is_holiday;

-- template: sales_by_department, roll-up, 6
SELECT p.department,
       sum(s.net_amount) AS net,
       sum(s.quantity) AS units,
       round(100 * (sum(s.net_amount) - sum(s.cost_amount)) / nullif(sum(s.net_amount), 0), 2) AS margin_percent
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: sales_by_category, roll-up, 6
SELECT p.department, p.category,
       sum(s.net_amount) AS net,
       sum(s.quantity) AS units,
       sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY p.department, p.category
ORDER BY p.department, p.category;

-- template: sales_by_subcategory, roll-up, 3
SELECT p.category, p.subcategory, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND p.department = {department} {stores}
GROUP BY p.category, p.subcategory
ORDER BY p.category, p.subcategory;

-- template: department_by_region, roll-up, 4
SELECT t.region, p.department, sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores}
GROUP BY t.region, p.department
ORDER BY t.region, p.department;

-- template: category_by_cluster, roll-up, 3
SELECT t.store_cluster, p.category, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND p.department = {department} {stores}
GROUP BY t.store_cluster, p.category
ORDER BY t.store_cluster, p.category;

-- template: top_brands, roll-up, 2
SELECT p.brand, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY p.brand
ORDER BY net DESC, p.brand
LIMIT {limit};

-- template: private_label_share, roll-up, 2
SELECT p.department,
       sum(s.net_amount) AS net,
       round(100 * sum(CASE WHEN p.is_private_label THEN s.net_amount ELSE 0 END)
             / nullif(sum(s.net_amount), 0), 2) AS private_label_percent
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: top_suppliers, roll-up, 5
SELECT u.supplier_id, u.supplier_name,
       sum(s.net_amount) AS net,
       sum(s.quantity) AS units,
       sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
JOIN suppliers u ON u.supplier_id = p.supplier_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY u.supplier_id, u.supplier_name
ORDER BY net DESC, u.supplier_id
LIMIT {limit};

-- template: supplier_by_region, roll-up, 4
SELECT t.region, sum(s.net_amount) AS net, sum(s.quantity) AS units, sum(s.discount_amount) AS discount
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND p.supplier_id = {supplier} {stores}
GROUP BY t.region
ORDER BY t.region;

-- template: supplier_weekly_trend, roll-up, 3
SELECT CAST(date_trunc('week', s.sale_date) AS date) AS week_start,
       sum(s.net_amount) AS net,
       sum(s.quantity) AS units
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {long_period} AND p.supplier_id = {supplier} {stores}
GROUP BY 1
ORDER BY 1;

-- template: supplier_products, roll-up, 2
SELECT p.product_id, p.product_name, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND p.supplier_id = {supplier} {stores}
GROUP BY p.product_id, p.product_name
ORDER BY net DESC, p.product_id
LIMIT {limit};

-- template: top_parent_companies, roll-up, 1.5
SELECT u.parent_company, sum(s.net_amount) AS net, sum(s.cost_amount) AS cost
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
JOIN suppliers u ON u.supplier_id = p.supplier_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY u.parent_company
ORDER BY net DESC, u.parent_company
LIMIT {limit};

-- template: sales_by_origin, roll-up, 1
SELECT u.country, p.is_perishable, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
JOIN suppliers u ON u.supplier_id = p.supplier_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY u.country, p.is_perishable
ORDER BY u.country, p.is_perishable;

-- template: top_promotions, roll-up, 4
SELECT m.promotion_id, m.promotion_name,
       sum(s.net_amount) AS net,
       sum(s.discount_amount) AS discount,
       sum(s.quantity) AS units
FROM sales s {joins}
JOIN promotions m ON m.promotion_id = s.promotion_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY m.promotion_id, m.promotion_name
ORDER BY net DESC, m.promotion_id
LIMIT {limit};

-- template: sales_by_mechanic, roll-up, 3
SELECT m.mechanic,
       sum(s.net_amount) AS net,
       sum(s.discount_amount) AS discount,
       round(100 * (sum(s.net_amount) - sum(s.cost_amount)) / nullif(sum(s.net_amount), 0), 2) AS margin_percent
FROM sales s {joins}
LEFT JOIN promotions m ON m.promotion_id = s.promotion_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY m.mechanic
ORDER BY m.mechanic;

-- template: campaign_by_region, roll-up, 3
SELECT m.campaign, t.region, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s
JOIN sites t ON t.site_id = s.site_id
JOIN promotions m ON m.promotion_id = s.promotion_id
WHERE s.sale_date {period} {stores}
GROUP BY m.campaign, t.region
ORDER BY m.campaign, t.region;

-- template: promotion_by_cluster, roll-up, 2.5
SELECT t.store_cluster, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount, sum(s.quantity) AS units
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {promotion_period} AND s.promotion_id = {promotion} {stores}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: promotion_daily, roll-up, 2
SELECT s.sale_date, sum(s.quantity) AS units, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date {promotion_period} AND s.promotion_id = {promotion} {stores}
GROUP BY s.sale_date
ORDER BY s.sale_date;

-- template: promoted_share_by_category, roll-up, 2.5
SELECT p.category,
       sum(s.net_amount) AS net,
       sum(s.net_amount) FILTER (WHERE s.promotion_id IS NOT NULL) AS promoted_net
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY p.category
ORDER BY p.category;

-- template: supplier_funded_discounts, roll-up, 1.5
SELECT u.supplier_id, u.supplier_name, sum(s.discount_amount) AS discount, count(*) AS line_count
FROM sales s {joins}
JOIN promotions m ON m.promotion_id = s.promotion_id
JOIN suppliers u ON u.supplier_id = m.funding_supplier_id
WHERE s.sale_date {period} {stores}
GROUP BY u.supplier_id, u.supplier_name
ORDER BY discount DESC, u.supplier_id
LIMIT {limit};

-- template: daily_channel_mix, roll-up, 2.5
SELECT s.sale_date, s.channel, sum(s.net_amount) AS net, count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
GROUP BY s.sale_date, s.channel
ORDER BY s.sale_date, s.channel;

-- template: channel_by_department, roll-up, 1.5
SELECT p.department, sum(s.net_amount) AS net, round(avg(s.net_amount), 2) AS mean_line
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND s.channel = {channel} {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: returns_by_department, roll-up, 1.5
SELECT p.department, count(*) AS line_count, -sum(s.net_amount) AS refunded
FROM sales s {joins}
LEFT JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} AND s.quantity < 0 {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: loyalty_share, roll-up, 1
SELECT t.region, count(*) AS line_count, count(s.customer_id) AS carded_lines
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores}
GROUP BY t.region
ORDER BY t.region;

-- template: top_products, roll-up, 4
SELECT p.product_id, p.product_name, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY p.product_id, p.product_name
ORDER BY net DESC, p.product_id
LIMIT {limit};

-- template: product_daily_trend, roll-up, 2
SELECT s.sale_date,
       sum(s.quantity) AS units,
       round(sum(s.net_amount) / nullif(sum(s.quantity), 0), 2) AS mean_price
FROM sales s {joins}
WHERE s.sale_date {period} AND s.product_id = {product} {stores}
GROUP BY s.sale_date
ORDER BY s.sale_date;

-- template: top_products_per_region, roll-up, 1
SELECT region, product_id, net
FROM (
    SELECT t.region, s.product_id,
           sum(s.net_amount) AS net,
           row_number() OVER (PARTITION BY t.region ORDER BY sum(s.net_amount) DESC, s.product_id) AS sales_rank
    FROM sales s
    JOIN sites t ON t.site_id = s.site_id {joins}
    WHERE s.sale_date {short_period} {stores} {products}
    GROUP BY t.region, s.product_id) ranked
WHERE sales_rank <= 5
ORDER BY region, sales_rank;

-- template: hourly_sales, roll-up, 2.5
SELECT extract(hour FROM s.sold_at) AS hour_of_day, sum(s.net_amount) AS net, count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
GROUP BY 1
ORDER BY 1;

-- template: hourly_sales_by_department, roll-up, 0.7
SELECT extract(hour FROM s.sold_at) AS hour_of_day, p.department, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {short_period} {stores}
GROUP BY 1, p.department
ORDER BY 1, p.department;

-- template: last_sale_today, roll-up, 0.7
SELECT s.site_id, max(s.sold_at) AS last_sale, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date = {today} {stores}
GROUP BY s.site_id
ORDER BY s.site_id;

-- template: year_over_year_by_region, roll-up, 2.5
SELECT t.region,
       sum(s.net_amount) FILTER (WHERE s.sale_date {short_period}) AS net,
       sum(s.net_amount) FILTER (WHERE s.sale_date {short_period_last_year}) AS net_last_year
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE (s.sale_date {short_period} OR s.sale_date {short_period_last_year}) {stores} {products}
GROUP BY t.region
ORDER BY t.region;

-- template: year_over_year_by_category, roll-up, 2
WITH this_year AS (
    SELECT p.category, sum(s.net_amount) AS net
    FROM sales s {joins}
    JOIN products p ON p.product_id = s.product_id
    WHERE s.sale_date {short_period} {stores} {products}
    GROUP BY p.category),
last_year AS (
    SELECT p.category, sum(s.net_amount) AS net
    FROM sales s {joins}
    JOIN products p ON p.product_id = s.product_id
    WHERE s.sale_date {short_period_last_year} {stores} {products}
    GROUP BY p.category)
SELECT a.category, a.net, round(100 * (a.net - b.net) / nullif(b.net, 0), 1) AS growth_percent
FROM this_year a LEFT JOIN last_year b ON b.category = a.category
ORDER BY a.category;

-- template: running_total, roll-up, 1
SELECT s.sale_date, sum(s.net_amount) AS net, sum(sum(s.net_amount)) OVER (ORDER BY s.sale_date) AS running_net
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY s.sale_date
ORDER BY s.sale_date;

-- template: region_format_subtotals, roll-up, 1
SELECT t.region, t.store_format, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY ROLLUP (t.region, t.store_format)
ORDER BY t.region, t.store_format;

-- template: stock_value_by_department, roll-up, 2
SELECT p.department, sum(s.on_hand * s.unit_cost) AS stock_value, sum(s.on_order) AS on_order
FROM stock s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE t.site_type = 'store' {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: out_of_stock_by_region, roll-up, 1.5
SELECT t.region, count(*) AS product_count, count(*) FILTER (WHERE s.on_hand <= 0) AS out_of_stock
FROM stock s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE t.site_type = 'store' {stores} {products}
GROUP BY t.region
ORDER BY t.region;

-- template: warehouse_stock_of_supplier, roll-up, 1
SELECT t.site_name, sum(s.on_hand) AS on_hand, sum(s.on_order) AS on_order
FROM stock s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
WHERE t.site_type = 'warehouse' AND p.supplier_id = {supplier}
GROUP BY t.site_name
ORDER BY t.site_name;

-- template: stock_cover_by_category, roll-up, 1.5
WITH sold AS (
    SELECT p.category, sum(s.quantity) AS units
    FROM sales s {joins}
    JOIN products p ON p.product_id = s.product_id
    WHERE s.sale_date {last_28_days} {stores} {products}
    GROUP BY p.category),
held AS (
    SELECT p.category, sum(s.on_hand) AS on_hand
    FROM stock s
    JOIN sites t ON t.site_id = s.site_id
    JOIN products p ON p.product_id = s.product_id
    WHERE t.site_type = 'store' {stores} {products}
    GROUP BY p.category)
SELECT h.category, h.on_hand, round(28 * h.on_hand / nullif(d.units, 0), 1) AS cover_days
FROM held h LEFT JOIN sold d ON d.category = h.category
ORDER BY h.category;

-- template: sold_out_best_sellers, roll-up, 0.5
SELECT s.product_id, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN stock k ON k.site_id = s.site_id AND k.product_id = s.product_id
WHERE s.sale_date {last_28_days} AND k.on_hand <= 0 {stores} {products}
GROUP BY s.product_id
ORDER BY net DESC, s.product_id
LIMIT {limit};

-- template: waste_by_category, roll-up, 1.5
SELECT p.category, sum(s.waste_quantity) AS waste, sum(s.waste_quantity * p.list_price) AS waste_value
FROM stock_daily s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.stock_date {stock_period} AND p.is_perishable {stores}
GROUP BY p.category
ORDER BY p.category;

-- template: daily_availability, roll-up, 1.5
SELECT s.stock_date, round(100.0 * count(*) FILTER (WHERE s.on_hand > 0) / count(*), 2) AS available_percent
FROM stock_daily s {joins}
WHERE s.stock_date {stock_period} {stores} {products}
GROUP BY s.stock_date
ORDER BY s.stock_date;

-- template: mean_stock_by_cluster, roll-up, 0.7
SELECT t.store_cluster, round(avg(s.on_hand), 3) AS mean_on_hand, max(s.on_hand) AS max_on_hand
FROM stock_daily s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.stock_date {stock_period} {stores} {products}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: daily_shipments, roll-up, 1
SELECT s.ship_date, s.site_id, sum(s.quantity) AS units, count(*) AS line_count
FROM shipments s {joins}
WHERE s.ship_date {short_period} {products}
GROUP BY s.ship_date, s.site_id
ORDER BY s.ship_date, s.site_id;

-- template: shipments_by_destination_region, roll-up, 1
SELECT t.region, p.department, sum(s.quantity) AS units
FROM shipments s
JOIN sites t ON t.site_id = s.destination_site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.ship_date {short_period}
GROUP BY t.region, p.department
ORDER BY t.region, p.department;

-- template: deliveries_by_supplier, roll-up, 1
SELECT p.supplier_id, sum(s.quantity) AS units, count(*) AS line_count
FROM deliveries s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.delivery_date {short_period} {stores} {products}
GROUP BY p.supplier_id
ORDER BY units DESC, p.supplier_id
LIMIT {limit};

-- template: baskets_by_region, distinct, 3
SELECT t.region, count(DISTINCT (s.site_id, s.receipt_id)) AS baskets, sum(s.net_amount) AS net
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores}
GROUP BY t.region
ORDER BY t.region;

-- template: daily_baskets, distinct, 2.5
SELECT s.sale_date,
       count(DISTINCT (s.site_id, s.receipt_id)) AS baskets,
       round(sum(s.net_amount) / count(DISTINCT (s.site_id, s.receipt_id)), 2) AS mean_basket
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
GROUP BY s.sale_date
ORDER BY s.sale_date;

-- template: baskets_by_store_and_channel, distinct, 1.5
SELECT s.site_id, s.channel, count(DISTINCT s.receipt_id) AS baskets, count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
GROUP BY s.site_id, s.channel
ORDER BY s.site_id, s.channel;

-- template: hourly_baskets, distinct, 1
SELECT extract(hour FROM s.sold_at) AS hour_of_day, count(DISTINCT (s.site_id, s.receipt_id)) AS baskets
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
GROUP BY 1
ORDER BY 1;

-- template: baskets_by_department, distinct, 1.2
SELECT p.department, count(DISTINCT (s.site_id, s.receipt_id)) AS baskets, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {short_period} {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: customers_by_region, distinct, 1.5
SELECT t.region, count(DISTINCT s.customer_id) AS customers
FROM sales s
JOIN sites t ON t.site_id = s.site_id
WHERE s.sale_date {period} {stores}
GROUP BY t.region
ORDER BY t.region;

-- template: weekly_customers, distinct, 0.7
SELECT CAST(date_trunc('week', s.sale_date) AS date) AS week_start,
       count(DISTINCT s.customer_id) AS customers,
       sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date {long_period} {stores}
GROUP BY 1
ORDER BY 1;

-- template: promotion_customers, distinct, 0.7
SELECT count(DISTINCT s.customer_id) AS customers, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date {promotion_period} AND s.promotion_id = {promotion} {stores};

-- template: supplier_customers, distinct, 0.5
SELECT s.channel, count(DISTINCT s.customer_id) AS customers
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {short_period} AND p.supplier_id = {supplier} {stores}
GROUP BY s.channel
ORDER BY s.channel;

-- template: products_sold_by_department, distinct, 0.7
SELECT p.department, count(DISTINCT s.product_id) AS product_count
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {short_period} {stores}
GROUP BY p.department
ORDER BY p.department;

-- template: basket_value_percentiles, percentile, 1
SELECT region, percentile_disc(0.5) WITHIN GROUP (ORDER BY net) AS median_basket,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY CAST(net AS double precision)) AS p90_basket
FROM (
    SELECT t.region, s.site_id, s.receipt_id, sum(s.net_amount) AS net
    FROM sales s
    JOIN sites t ON t.site_id = s.site_id
    WHERE s.sale_date {short_period} {stores}
    GROUP BY t.region, s.site_id, s.receipt_id) baskets
GROUP BY region
ORDER BY region;

-- template: median_line_by_channel, percentile, 0.8
SELECT s.channel, percentile_disc(0.5) WITHIN GROUP (ORDER BY s.net_amount) AS median_line
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores} {products}
GROUP BY s.channel
ORDER BY s.channel;

-- template: daily_store_sales_quartiles, percentile, 0.8
SELECT store_format, percentile_disc(0.25) WITHIN GROUP (ORDER BY net) AS lower_quartile,
       percentile_disc(0.75) WITHIN GROUP (ORDER BY net) AS upper_quartile
FROM (
    SELECT t.store_format, s.site_id, s.sale_date, sum(s.net_amount) AS net
    FROM sales s
    JOIN sites t ON t.site_id = s.site_id {joins}
    WHERE s.sale_date {period} {stores} {products}
    GROUP BY t.store_format, s.site_id, s.sale_date) store_days
GROUP BY store_format
ORDER BY store_format;

-- template: fill_rate_by_warehouse, cross-site-join, 0.8
SELECT s.site_id,
       sum(s.quantity) AS shipped,
       sum(d.quantity) AS delivered,
       count(*) FILTER (WHERE d.quantity < s.quantity) AS short_lines
FROM shipments s {joins}
LEFT JOIN deliveries d
  ON d.site_id = s.destination_site_id AND d.shipment_id = s.shipment_id AND d.product_id = s.product_id
WHERE s.ship_date {stock_period} {products}
GROUP BY s.site_id
ORDER BY s.site_id;

-- template: lead_time_of_supplier, cross-site-join, 0.6
SELECT t.region, round(avg(d.delivery_date - s.ship_date), 2) AS mean_days, count(*) AS line_count
FROM shipments s
JOIN deliveries d
  ON d.site_id = s.destination_site_id AND d.shipment_id = s.shipment_id AND d.product_id = s.product_id
JOIN sites t ON t.site_id = d.site_id
JOIN products p ON p.product_id = s.product_id
WHERE s.ship_date {stock_period} AND p.supplier_id = {supplier}
GROUP BY t.region
ORDER BY t.region;

-- template: shipped_against_delivered, cross-site-join, 1
WITH shipped AS (
    SELECT s.destination_site_id, sum(s.quantity) AS units
    FROM shipments s {joins}
    WHERE s.ship_date {short_period} {products}
    GROUP BY s.destination_site_id),
delivered AS (
    SELECT s.site_id, sum(s.quantity) AS units
    FROM deliveries s {joins}
    WHERE s.delivery_date {short_period} {products}
    GROUP BY s.site_id)
SELECT a.destination_site_id, a.units AS shipped, a.units - coalesce(b.units, 0) AS difference
FROM shipped a LEFT JOIN delivered b ON b.site_id = a.destination_site_id
ORDER BY difference DESC, a.destination_site_id
LIMIT {limit};

-- template: deliveries_without_shipment, cross-site-join, 0.4
SELECT count(*) AS delivery_lines, count(*) - count(h.shipment_id) AS lines_without_shipment
FROM deliveries d
LEFT JOIN shipments h
  ON h.site_id = d.source_site_id AND h.shipment_id = d.shipment_id AND h.product_id = d.product_id
WHERE d.delivery_date = {today};

-- template: replenishable_stockouts, cross-site-join, 0.5
SELECT t.region, count(*) AS product_count
FROM stock s
JOIN sites t ON t.site_id = s.site_id
JOIN products p ON p.product_id = s.product_id
JOIN stock w ON w.site_id = t.home_warehouse_id AND w.product_id = s.product_id
WHERE s.on_hand <= 0 AND w.on_hand > 0 AND p.category = {category} {stores}
GROUP BY t.region
ORDER BY t.region;

-- template: customers_by_private_label, distinct, 0.15
SELECT p.is_private_label, count(DISTINCT s.customer_id) AS customers
FROM sales s {joins}
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY p.is_private_label
ORDER BY p.is_private_label;

-- template: top_customers, distinct, 0.3
SELECT s.customer_id, sum(s.net_amount) AS net, count(DISTINCT s.sale_date) AS visit_days
FROM sales s {joins}
WHERE s.sale_date {short_period} AND s.customer_id IS NOT NULL {stores} {products}
GROUP BY s.customer_id
ORDER BY net DESC, s.customer_id
LIMIT {limit};

-- template: bought_together, distinct, 0.4
SELECT p.category, count(DISTINCT (o.site_id, o.receipt_id)) AS baskets
FROM sales s {joins}
JOIN sales o ON o.site_id = s.site_id AND o.receipt_id = s.receipt_id AND o.product_id <> s.product_id
JOIN products p ON p.product_id = o.product_id
WHERE s.sale_date {short_period} AND o.sale_date {short_period} AND s.product_id = {product} {stores}
GROUP BY p.category
ORDER BY baskets DESC, p.category
LIMIT {limit};

-- template: unmatched_deliveries_by_month, cross-site-join, 0.1
SELECT CAST(date_trunc('month', s.delivery_date) AS date) AS month_start,
       count(*) - count(h.shipment_id) AS lines_without_shipment,
       count(*) FILTER (WHERE h.quantity <> s.quantity) AS differing_lines
FROM deliveries s {joins}
LEFT JOIN shipments h
  ON h.site_id = s.source_site_id AND h.shipment_id = s.shipment_id AND h.product_id = s.product_id
WHERE s.delivery_date {shipment_period} {stores}
GROUP BY 1
ORDER BY 1;

-- Composable templates. Their weights are relative to each other, and fields.txt defines their fields.

-- template: explore_sales, roll-up, 42
-- fields: region district store store_cluster store_format department category subcategory product brand supplier
-- fields: private_label perishable mechanic is_promoted is_return sales_channel sale_month sale_week sale_day sale_hour
-- fields: net units margin margin_percent cost discount line_count mean_line mean_price promoted_net refunds
-- fields: max_line min_line max_quantity last_sale baskets customers products_sold selling_stores median_line
-- fields: one_channel promoted_only cards_only without_returns large_lines weekends one_supplier
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_promotions, roll-up, 14
-- fields: region store_cluster store_format department category product supplier mechanic campaign promotion
-- fields: has_card sales_channel sale_week sale_day
-- fields: net units margin discount line_count mean_price max_quantity baskets customers p95_quantity
-- fields: one_channel cards_only one_supplier
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} AND s.promotion_id IS NOT NULL {stores} {products} {filters}
{grouping};

-- template: explore_store_operations, roll-up, 14
-- fields: region district store store_format department sales_channel has_card is_return sale_day sale_hour weekday
-- fields: net units line_count mean_line refunds card_lines max_line first_sale last_sale baskets net_per_basket
-- fields: one_channel without_returns late_hours weekends
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {filters}
{grouping};

-- template: explore_growth, roll-up, 8
-- fields: region district store store_cluster department category subcategory supplier brand sales_channel mechanic
-- fields: units margin discount line_count one_channel without_returns one_supplier
SELECT {keys} sum(CASE WHEN s.sale_date {period} THEN s.net_amount ELSE -s.net_amount END) AS growth, {measures}
FROM sales s {joins}
WHERE (s.sale_date {period} OR s.sale_date {previous_period}) {stores} {products} {filters}
{grouping};

-- template: explore_customers, distinct, 4
-- fields: region store_format department category private_label perishable mechanic sales_channel sale_month sale_week
-- fields: net units discount baskets one_channel promoted_only one_supplier
SELECT {keys} count(DISTINCT s.customer_id) AS customers, {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_baskets, distinct, 6
-- fields: region district store store_cluster store_format sales_channel has_card sale_week sale_day sale_hour weekday
-- fields: member_count mean_total max_total mean_lines large_count median_total
-- fields: one_channel cards_only without_returns late_hours weekends
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.net_amount) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} {stores} {filters}
    GROUP BY {key_positions} s.site_id, s.receipt_id) b
{grouping};

-- template: explore_stock, roll-up, 7
-- fields: region district store store_cluster store_format department category subcategory product supplier stock_day
-- fields: waste waste_value mean_on_hand min_on_hand max_on_hand stockouts one_supplier
SELECT {keys} {measures}
FROM stock_daily s {joins}
WHERE s.stock_date {stock_period} {stores} {products} {filters}
{grouping};

-- template: explore_shipments, roll-up, 3
-- fields: region district source_warehouse department category supplier perishable ship_month ship_week
-- fields: units line_count max_quantity list_value one_supplier
SELECT {keys} {measures}
FROM shipments s
JOIN sites t ON t.site_id = s.destination_site_id {joins}
WHERE s.ship_date {shipment_period} {destinations} {products} {filters}
{grouping};

-- template: explore_fill_rate, cross-site-join, 0.35
-- fields: region source_warehouse department category supplier ship_month ship_week
-- fields: delivered shortfall missing_lines short_lines one_supplier
SELECT {keys} {measures}
FROM shipments s
JOIN sites t ON t.site_id = s.destination_site_id {joins}
LEFT JOIN deliveries d ON d.shipment_id = s.shipment_id AND d.product_id = s.product_id
WHERE s.ship_date {shipment_period} {destinations} {products} {filters}
{grouping};

-- template: explore_undelivered, cross-site-join, 0.25
-- fields: region source_warehouse department category supplier ship_week units line_count list_value one_supplier
SELECT {keys} {measures}
FROM shipments s
JOIN sites t ON t.site_id = s.destination_site_id {joins}
WHERE s.ship_date {shipment_period} {destinations} {products} {filters}
  AND NOT EXISTS (SELECT 1 FROM deliveries d
                  WHERE d.site_id = s.destination_site_id AND d.shipment_id = s.shipment_id
                    AND d.product_id = s.product_id AND d.quantity > 0)
{grouping};

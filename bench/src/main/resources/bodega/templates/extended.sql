-- A second workload, of other subjects. The format is that of standard.sql.

-- template: district_by_mechanic, roll-up, 4
SELECT t.district, m.mechanic, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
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
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY c.fiscal_year, c.fiscal_quarter, p.is_private_label
ORDER BY c.fiscal_year, c.fiscal_quarter, p.is_private_label;

-- template: price_bands, roll-up, 3
SELECT CASE WHEN p.list_price < 2 THEN 'low' WHEN p.list_price < 6 THEN 'middle' ELSE 'high' END AS price_band,
       sum(s.net_amount) AS net,
       sum(s.quantity) AS units
FROM sales s {joins}
JOIN products p ON p.product_id = s.product_id
WHERE s.sale_date {period} {stores} {products}
GROUP BY CASE WHEN p.list_price < 2 THEN 'low' WHEN p.list_price < 6 THEN 'middle' ELSE 'high' END
ORDER BY CASE WHEN p.list_price < 2 THEN 'low' WHEN p.list_price < 6 THEN 'middle' ELSE 'high' END;

-- template: least_profitable_subcategories, roll-up, 4
SELECT p.subcategory, sum(s.net_amount - s.cost_amount) AS margin, sum(s.net_amount) AS net
FROM sales s {joins}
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
FROM sales s {joins}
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
FROM sales s {joins}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {long_period} {stores} {products}
GROUP BY s.channel, c.week_start
ORDER BY s.channel, c.week_start;

-- template: year_over_year_by_cluster, roll-up, 2
SELECT t.store_cluster,
       sum(s.net_amount) FILTER (WHERE s.sale_date {short_period}) AS net,
       sum(s.net_amount) FILTER (WHERE s.sale_date {short_period_last_year}) AS net_last_year
FROM sales s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE (s.sale_date {short_period} OR s.sale_date {short_period_last_year}) {stores} {products}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: weekday_hour_heatmap, roll-up, 1.5
SELECT c.day_of_week, extract(hour FROM s.sold_at) AS hour_of_day, sum(s.net_amount) AS net
FROM sales s {joins}
JOIN calendar c ON c.calendar_date = s.sale_date
WHERE s.sale_date {short_period} {stores}
GROUP BY c.day_of_week, 2
ORDER BY c.day_of_week, 2;

-- template: stock_value_by_origin, roll-up, 1.5
SELECT u.country, sum(s.on_hand * s.unit_cost) AS stock_value
FROM stock s {joins}
JOIN products p ON p.product_id = s.product_id
JOIN suppliers u ON u.supplier_id = p.supplier_id
WHERE s.on_hand > 0 {stores} {products}
GROUP BY u.country
ORDER BY u.country;

-- template: daily_waste_by_format, roll-up, 1.5
SELECT s.stock_date, t.store_format, sum(s.waste_quantity) AS waste
FROM stock_daily s
JOIN sites t ON t.site_id = s.site_id {joins}
WHERE s.stock_date {stock_period} {stores} {products}
GROUP BY s.stock_date, t.store_format
ORDER BY s.stock_date, t.store_format;

-- template: deliveries_by_source, roll-up, 1
SELECT s.source_site_id, p.is_perishable, sum(s.quantity) AS units
FROM deliveries s {joins}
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
JOIN sites t ON t.site_id = s.site_id {joins}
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

-- template: lapsed_customers, distinct, 0.15
SELECT count(*) AS customers
FROM (
    SELECT s.customer_id
    FROM sales s {joins}
    WHERE s.sale_date {previous_short_period} AND s.customer_id IS NOT NULL {stores} {products}
    EXCEPT
    SELECT s.customer_id
    FROM sales s {joins}
    WHERE s.sale_date {short_period} {stores} {products}) lapsed;

-- template: customers_by_origin, distinct, 0.04
SELECT u.country, count(DISTINCT s.customer_id) AS customers
FROM sales s {joins}
WHERE s.sale_date {long_period} AND p.department = {department} {stores}
GROUP BY u.country
ORDER BY u.country;

-- template: baskets_with_supplier, roll-up, 0.15
SELECT s.channel, sum(s.net_amount) AS net, count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
  AND EXISTS (SELECT 1 FROM sales o JOIN products p ON p.product_id = o.product_id
              WHERE o.site_id = s.site_id AND o.receipt_id = s.receipt_id
                AND o.sale_date {short_period} AND p.supplier_id = {supplier})
GROUP BY s.channel
ORDER BY s.channel;

-- template: quantity_range_of_product, roll-up, 1
SELECT t.region, min(s.quantity) AS min_quantity, max(s.quantity) AS max_quantity, max(s.sold_at) AS last_sale
FROM sales s {joins}
WHERE s.sale_date {period} AND s.product_id = {product} {stores}
GROUP BY t.region
ORDER BY t.region;

-- template: explore_pricing, roll-up, 34
-- fields: region district store store_format area_band department category subcategory product brand price_band
-- fields: is_discounted quantity_band sales_channel fiscal_period fiscal_week sale_day holiday
-- fields: net gross units discount margin list_value mean_price mean_quantity loss_lines max_discount min_margin
-- fields: baskets customers selling_days p75_discount regular_only discounted_only expensive_products one_channel
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_sourcing, roll-up, 26
-- fields: warehouse store_cluster store department category subcategory product supplier parent_company country
-- fields: private_label campaign funding_supplier fiscal_period fiscal_week sale_day
-- fields: net cost units margin_percent discount online_net min_margin last_sale_day
-- fields: customers net_per_customer products_sold selling_stores one_supplier regular_only without_returns
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_shopping_times, roll-up, 18
-- fields: region store_cluster area_band department category perishable sales_channel has_card day_part sale_hour
-- fields: weekday holiday fiscal_week sale_day net gross line_count mean_quantity online_net max_discount first_sale
-- fields: baskets customers net_per_customer median_line three_hours workdays cards_only discounted_only
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {filters}
{grouping};

-- template: explore_basket_margins, distinct, 5
-- fields: region store_format area_band private_label sales_channel has_card day_part holiday fiscal_week
-- fields: member_count mean_total min_total mean_lines median_total p75_lines three_hours workdays regular_only
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.net_amount - s.cost_amount) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} {stores} {products} {filters}
    GROUP BY {key_positions} s.site_id, s.receipt_id) b
{grouping};

-- template: explore_customer_spending, distinct, 2
-- fields: region store_format private_label perishable sales_channel fiscal_period
-- fields: member_count mean_total max_total large_count median_total discounted_only one_supplier
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.net_amount) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} AND s.customer_id IS NOT NULL {stores} {products} {filters}
    GROUP BY {key_positions} s.customer_id) b
{grouping};

-- template: explore_store_days, roll-up, 6
-- fields: region district store_cluster area_band department category weekday holiday fiscal_period
-- fields: member_count mean_total min_total max_total mean_lines median_total regular_only three_hours
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.net_amount) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} {stores} {products} {filters}
    GROUP BY {key_positions} s.site_id, s.sale_date) b
{grouping};

-- template: explore_waste, roll-up, 8
-- fields: warehouse area_band store_cluster store category subcategory brand country price_band stock_day
-- fields: waste waste_value max_waste mean_on_hand stockouts expensive_products one_supplier
SELECT {keys} {measures}
FROM stock_daily s {joins}
WHERE s.stock_date {stock_period} AND p.is_perishable {stores} {filters}
{grouping};

-- template: explore_transit_losses, cross-site-join, 0.4
-- fields: store_format district source_warehouse perishable country price_band ship_month ship_week
-- fields: shortfall_value missing_lines max_transit_days expensive_products
SELECT {keys} {measures}
FROM deliveries d
RIGHT JOIN shipments s
  ON s.site_id = d.source_site_id AND s.shipment_id = d.shipment_id AND s.product_id = d.product_id
JOIN sites t ON t.site_id = s.destination_site_id {joins}
WHERE s.ship_date {shipment_period} {destinations} {products} {filters}
{grouping};

-- template: explore_inexact_deliveries, cross-site-join, 0.25
-- fields: store_format store_cluster store warehouse category parent_company units line_count list_value
SELECT {keys} {measures}
FROM deliveries s {joins}
LEFT JOIN shipments h ON h.shipment_id = s.shipment_id AND h.product_id = s.product_id AND h.quantity = s.quantity
WHERE s.delivery_date {shipment_period} AND h.shipment_id IS NULL {stores} {products} {filters}
{grouping};

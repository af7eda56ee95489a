-- Templates for a final measurement only, never for tuning. The format is that of standard.sql.

-- template: like_for_like_by_district, roll-up, 4
SELECT t.district,
       sum(CASE WHEN s.sale_date {period} THEN s.net_amount END) AS net,
       sum(CASE WHEN s.sale_date {previous_period} THEN s.net_amount END) AS previous_net
FROM sales s {joins}
WHERE (s.sale_date {period} OR s.sale_date {previous_period}) AND t.opened_on < {today} - 365 {stores} {products}
GROUP BY t.district
ORDER BY t.district;

-- template: stores_with_most_refunds, roll-up, 4
SELECT t.site_name, s.channel, -sum(s.net_amount) AS refunds, count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date {period} AND s.net_amount < 0 {stores} {products}
GROUP BY t.site_name, s.channel
ORDER BY refunds DESC, t.site_name, s.channel
LIMIT {limit};

-- template: best_categories_of_each_format, roll-up, 3
SELECT store_format, category, margin, margin_rank
FROM (
    SELECT t.store_format, p.category, sum(s.net_amount) - sum(s.cost_amount) AS margin,
           rank() OVER (PARTITION BY t.store_format ORDER BY sum(s.net_amount) - sum(s.cost_amount) DESC) AS margin_rank
    FROM sales s {joins}
    WHERE s.sale_date {period} {stores} {products}
    GROUP BY t.store_format, p.category) ranked
WHERE margin_rank <= 5
ORDER BY store_format, margin_rank, category;

-- template: moving_weekly_mean, roll-up, 4
WITH days AS (
    SELECT s.sale_date, sum(s.quantity) AS units
    FROM sales s {joins}
    WHERE s.sale_date {long_period} {stores} {products}
    GROUP BY s.sale_date)
SELECT sale_date, units, round(avg(units) OVER (ORDER BY sale_date ROWS BETWEEN 6 PRECEDING AND CURRENT ROW), 2) AS mean_units
FROM days
ORDER BY sale_date;

-- template: cumulative_share_of_brands, roll-up, 3
SELECT p.brand, sum(s.quantity) AS units,
       sum(sum(s.quantity)) OVER (ORDER BY sum(s.quantity) DESC, p.brand) AS cumulative_units
FROM sales s {joins}
WHERE s.sale_date {period} AND p.subcategory = {subcategory} AND p.brand IS NOT NULL {stores}
GROUP BY p.brand
ORDER BY units DESC, p.brand;

-- template: claims_on_funders, roll-up, 3
SELECT f.supplier_name, m.campaign, sum(s.discount_amount) AS claim, sum(s.quantity) AS units
FROM sales s
JOIN promotions m ON m.promotion_id = s.promotion_id
JOIN suppliers f ON f.supplier_id = m.funding_supplier_id {joins}
WHERE s.sale_date {period} {stores} {products}
GROUP BY f.supplier_name, m.campaign
ORDER BY claim DESC, f.supplier_name, m.campaign
LIMIT {limit};

-- template: channel_subtotals, roll-up, 3
SELECT p.department, s.channel, sum(s.net_amount) AS net, count(s.promotion_id) AS promoted_lines
FROM sales s {joins}
WHERE s.sale_date {period} {stores}
GROUP BY CUBE (p.department, s.channel)
ORDER BY p.department NULLS LAST, s.channel NULLS LAST;

-- template: stores_against_their_cluster, roll-up, 3
WITH totals AS (
    SELECT t.store_cluster, t.site_name, sum(s.net_amount) AS net
    FROM sales s {joins}
    WHERE s.sale_date {period} {stores} {products}
    GROUP BY t.store_cluster, t.site_name)
SELECT site_name, net, round(100 * net / nullif(avg(net) OVER (PARTITION BY store_cluster), 0), 1) AS cluster_index
FROM totals
ORDER BY site_name, net;

-- template: products_sold_below_cost, roll-up, 2.5
SELECT p.product_id, p.product_name, sum(s.cost_amount - s.net_amount) AS loss, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {short_period} AND s.quantity > 0 AND s.cost_amount > s.net_amount {stores} {products}
GROUP BY p.product_id, p.product_name
ORDER BY loss DESC, p.product_id
LIMIT {limit};

-- template: promotion_decay, roll-up, 2
SELECT s.sale_date - m.starts_on AS promotion_day, t.store_format, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date {promotion_period} AND s.promotion_id = {promotion} {stores}
GROUP BY 1, 2
ORDER BY 1, 2;

-- template: checkout_load_by_half_hour, roll-up, 1.5
SELECT extract(hour FROM s.sold_at) AS hour_of_day, extract(minute FROM s.sold_at) >= 30 AS is_second_half,
       count(*) FILTER (WHERE s.channel = 'till') AS till_lines,
       count(*) FILTER (WHERE s.channel = 'self_checkout') AS self_checkout_lines
FROM sales s {joins}
WHERE s.sale_date {short_period} {stores}
GROUP BY 1, 2
ORDER BY 1, 2;

-- template: open_orders_by_parent_company, roll-up, 1.5
SELECT u.parent_company, sum(s.on_order * s.unit_cost) AS order_value, count(*) FILTER (WHERE s.on_hand <= 0) AS sold_out
FROM stock s {joins}
WHERE s.on_order > 0 {stores} {products}
GROUP BY u.parent_company
ORDER BY order_value DESC, u.parent_company
LIMIT {limit};

-- template: stores_with_most_waste, roll-up, 1.5
SELECT t.site_name, sum(s.waste_quantity * p.list_price) AS waste_value, count(*) AS line_count
FROM stock_daily s {joins}
WHERE s.stock_date {stock_period} AND s.waste_quantity > 0 {stores} {products}
GROUP BY t.site_name
ORDER BY waste_value DESC, t.site_name
LIMIT {limit};

-- template: unsold_stock_by_category, roll-up, 0.3
SELECT p.category, count(*) AS product_count, sum(s.on_hand * s.unit_cost) AS stock_value
FROM stock s {joins}
WHERE s.on_hand > 0 AND t.site_type = 'store' AND p.department = {department} {stores}
  AND NOT EXISTS (SELECT 1 FROM sales o
                  WHERE o.site_id = s.site_id AND o.product_id = s.product_id AND o.sale_date {last_28_days})
GROUP BY p.category
ORDER BY p.category;

-- template: receiving_load_by_weekday, roll-up, 1
SELECT t.store_format, c.day_of_week, count(*) AS line_count, sum(s.quantity * p.list_price) AS list_value
FROM deliveries s
JOIN calendar c ON c.calendar_date = s.delivery_date {joins}
WHERE s.delivery_date {short_period} {stores}
GROUP BY t.store_format, c.day_of_week
ORDER BY t.store_format, c.day_of_week;

-- template: card_swipe_rate, distinct, 2.5
SELECT t.district,
       count(DISTINCT (s.site_id, s.receipt_id)) AS baskets,
       count(DISTINCT (s.site_id, s.receipt_id)) FILTER (WHERE s.customer_id IS NOT NULL) AS member_baskets
FROM sales s {joins}
WHERE s.sale_date {period} AND s.channel <> 'online' {stores}
GROUP BY t.district
ORDER BY t.district;

-- template: distribution_of_products, distinct, 1
SELECT p.product_id, p.product_name, count(DISTINCT s.site_id) AS selling_stores, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date {short_period} AND p.subcategory = {subcategory} {stores}
GROUP BY p.product_id, p.product_name
ORDER BY selling_stores, p.product_id
LIMIT {limit};

-- template: repeat_buyers, distinct, 0.3
SELECT least(day_count, 5) AS day_count, count(*) AS customers
FROM (
    SELECT s.customer_id, count(DISTINCT s.sale_date) AS day_count
    FROM sales s {joins}
    WHERE s.sale_date {short_period} AND s.customer_id IS NOT NULL AND p.category = {category} {stores}
    GROUP BY s.customer_id) buyers
GROUP BY 1
ORDER BY 1;

-- template: spending_of_promotion_buyers, distinct, 0.15
SELECT p.department, sum(s.net_amount) AS net, count(DISTINCT s.customer_id) AS customers
FROM sales s {joins}
WHERE s.sale_date {promotion_period} {stores}
  AND s.customer_id IN (SELECT o.customer_id FROM sales o
                        WHERE o.sale_date {promotion_period} AND o.promotion_id = {promotion})
GROUP BY p.department
ORDER BY p.department;

-- template: paid_price_range, percentile, 0.8
SELECT t.store_cluster,
       percentile_disc(0.1) WITHIN GROUP (ORDER BY s.net_amount) AS low_price,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(s.net_amount AS double precision)) AS median_price
FROM sales s {joins}
WHERE s.sale_date {short_period} AND s.quantity = 1 AND p.category = {category} {stores}
GROUP BY t.store_cluster
ORDER BY t.store_cluster;

-- template: slowest_routes, cross-site-join, 0.8
SELECT h.site_id AS warehouse_id, t.district, count(*) AS line_count,
       count(*) FILTER (WHERE s.delivery_date > h.ship_date + 1) AS late_lines
FROM deliveries s
JOIN shipments h ON h.site_id = s.source_site_id AND h.shipment_id = s.shipment_id AND h.product_id = s.product_id {joins}
WHERE s.delivery_date {stock_period} {stores} {products}
GROUP BY h.site_id, t.district
ORDER BY late_lines DESC, h.site_id, t.district
LIMIT {limit};

-- template: explore_estate, roll-up, 32
-- fields: region district store_name warehouse_name opening_year is_large_store store_format department category
-- fields: range_type is_online shift week_start year_month iso_weekday day_type sale_day
-- fields: net sold_units line_count markup_percent member_net own_label_net self_checkout_percent mean_line
-- fields: lines_per_basket member_baskets customers p90_line
-- fields: established_stores other_formats in_store_only without_holidays before_hour
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_range, roll-up, 26
-- fields: store_cluster is_large_store department category subcategory product_name supplier_name range_type
-- fields: whole_price shopper_type week_start year_month sale_day
-- fields: net sold_units unit_margin markup_percent return_percent own_label_net promoted_lines max_cost first_sale_day
-- fields: brands_sold selling_stores member_baskets median_cost
-- fields: branded_only one_subcategory other_departments multiple_units established_stores
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_offers, roll-up, 13
-- fields: region store_format department category product_name offer_type promotion_name funder is_funded
-- fields: promotion_day shopper_type is_online week_start day_of_month sale_day
-- fields: net sold_units margin_before_discount funded_discount mean_discount promoted_lines member_net unit_margin
-- fields: promotion_shoppers active_promotions lines_per_basket one_mechanic multiple_units guests_only branded_only
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} {stores} {products} {filters}
{grouping};

-- template: explore_checkout_losses, roll-up, 8
-- fields: district store_name department category sales_channel shopper_type line_value_band shift sale_hour
-- fields: iso_weekday day_of_month sale_day
-- fields: returned_units return_percent turnover line_count mean_discount self_checkout_percent max_cost
-- fields: member_baskets p90_line returns_only guests_only small_lines before_hour
SELECT {keys} {measures}
FROM sales s {joins}
WHERE s.sale_date {period} AND s.channel <> 'online' {stores} {filters}
{grouping};

-- template: explore_basket_units, distinct, 5
-- fields: store_cluster warehouse_name is_large_store range_type is_online shopper_type shift day_type week_start
-- fields: member_count mean_total grand_total single_line_count max_lines p90_total
-- fields: in_store_only guests_only without_holidays established_stores
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.quantity) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} AND s.quantity > 0 {stores} {products} {filters}
    GROUP BY {key_positions} s.site_id, s.receipt_id) b
{grouping};

-- template: explore_member_savings, distinct, 2
-- fields: district store_cluster offer_type is_online range_type year_month
-- fields: member_count mean_total grand_total single_line_count p90_total in_store_only other_departments
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.discount_amount) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} AND s.customer_id IS NOT NULL {stores} {products} {filters}
    GROUP BY {key_positions} s.customer_id) b
{grouping};

-- template: explore_product_rates, roll-up, 6
-- fields: store_format is_large_store department category range_type country is_online year_month
-- fields: member_count mean_total max_total grand_total single_line_count p90_total branded_only established_stores
SELECT {key_names} {measures}
FROM (
    SELECT {keys} sum(s.quantity) AS total, count(*) AS line_count
    FROM sales s {joins}
    WHERE s.sale_date {period} {stores} {products} {filters}
    GROUP BY {key_positions} s.product_id) b
{grouping};

-- template: explore_availability, roll-up, 8
-- fields: region district store_name warehouse_name department category range_type supplier_name stock_weekday stock_day
-- fields: availability_percent shelf_value waste_lines waste_percent branded_only other_formats one_subcategory
SELECT {keys} {measures}
FROM stock_daily s {joins}
WHERE s.stock_date {stock_period} AND t.site_type = 'store' {stores} {products} {filters}
{grouping};

-- template: explore_punctuality, cross-site-join, 0.65
-- fields: region is_large_store warehouse_name department range_type parent_company ship_weekday ship_week
-- fields: on_time_lines mean_transit_days exact_percent other_formats branded_only
SELECT {keys} {measures}
FROM shipments s
JOIN deliveries d ON d.site_id = s.destination_site_id AND d.shipment_id = s.shipment_id AND d.product_id = s.product_id
JOIN sites t ON t.site_id = s.destination_site_id {joins}
WHERE s.ship_date {shipment_period} {destinations} {products} {filters}
{grouping};

-- Pages for a final measurement only, never for tuning. standard-pages.sql describes the format.

-- page: loyalty_overview, chain, 24
-- panels: member_totals member_daily_share member_clusters member_offers member_visits member_weeks
-- panels: member_last_year comparable_growth

-- page: live_checkouts, chain, 12
-- panels: checkout_hours_by_region checkout_hours_timeline checkout_hours_refunds checkout_today_against_usual

-- page: range_review, chain, 14
-- panels: range_subcategories range_slow_sellers range_half_years range_rolling_channels range_year_by_size

-- page: estate_review, chain, 8
-- panels: estate_year_by_age estate_rolling_weekdays estate_fiscal_years comparable_growth

-- page: store_front_end, store, 26
-- panels: member_totals member_daily_share member_visits member_weeks checkout_hours_timeline checkout_today_against_usual

-- page: store_range, store, 10
-- panels: range_subcategories range_slow_sellers range_rolling_channels member_last_year

-- panel: member_totals, roll-up, page
SELECT sum(s.net_amount) FILTER (WHERE s.customer_id IS NOT NULL) AS member_net,
       sum(s.net_amount) FILTER (WHERE s.customer_id IS NULL) AS guest_net,
       round(avg(s.discount_amount), 2) AS mean_discount
FROM sales s {joins}
WHERE s.sale_date >= {since} AND s.sale_date < {current_date} + 1 {stores} {products};

-- panel: member_daily_share, roll-up, page
SELECT s.sale_date, round(100.0 * count(s.customer_id) / count(*), 1) AS member_percent
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1 DESC;

-- panel: member_clusters, roll-up, page
SELECT t.store_cluster, s.customer_id IS NOT NULL AS is_member, sum(s.net_amount) - sum(s.cost_amount) AS margin
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: member_offers, roll-up, page
SELECT m.promotion_name, m.ends_on, sum(s.quantity) AS units, sum(s.discount_amount) AS discount
FROM sales s {joins}
WHERE s.sale_date >= {since} AND m.mechanic IN ('loyalty_price', 'coupon') {stores} {products}
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- panel: member_visits, distinct, page
SELECT count(DISTINCT (s.site_id, s.receipt_id)) AS visits, count(DISTINCT s.customer_id) AS members
FROM sales s {joins}
WHERE s.sale_date >= {since} AND s.customer_id IS NOT NULL {stores} {products};

-- panel: member_weeks, roll-up, periods
SELECT s.channel,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {week_start}) AS this_week,
       sum(s.net_amount) FILTER (WHERE s.sale_date BETWEEN {week_start} - 7 AND {current_date} - 7) AS last_week,
       round(sum(s.net_amount) FILTER (WHERE s.sale_date < {week_start}) / 6, 2) AS mean_week
FROM sales s {joins}
WHERE s.sale_date >= {week_start} - 42 AND s.customer_id IS NOT NULL {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: member_last_year, roll-up, last-year
SELECT 'this year' AS year_label, p.department, sum(s.net_amount) AS net, count(s.customer_id) AS member_lines
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 2
UNION ALL
SELECT 'last year', p.department, sum(s.net_amount), count(s.customer_id)
FROM sales s {joins}
WHERE s.sale_date BETWEEN {since} - 364 AND {current_date} - 364 {stores} {products}
GROUP BY 2
ORDER BY 1, 2;

-- panel: comparable_growth, roll-up, last-year
WITH this_year AS (
    SELECT s.site_id, t.region, sum(s.net_amount) AS net
    FROM sales s {joins}
    WHERE s.sale_date >= {since} {stores} {products}
    GROUP BY 1, 2),
last_year AS (
    SELECT s.site_id, sum(s.net_amount) AS net
    FROM sales s {joins}
    WHERE s.sale_date BETWEEN {since} - 364 AND {current_date} - 364 {stores} {products}
    GROUP BY 1)
SELECT this_year.region, count(*) AS store_count, sum(this_year.net - last_year.net) AS growth
FROM this_year JOIN last_year USING (site_id)
GROUP BY 1 ORDER BY 1;

-- panel: checkout_hours_by_region, roll-up, last-hours
SELECT t.region, s.channel, sum(s.quantity) AS units, count(s.customer_id) AS member_lines, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{hours} hours' {stores} {assortment}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: checkout_hours_timeline, roll-up, last-hours
SELECT date_trunc('hour', s.sold_at) AS sale_hour,
       count(*) FILTER (WHERE s.channel = 'self_checkout') AS self_checkout_lines,
       count(*) FILTER (WHERE s.channel = 'till') AS till_lines, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{hours} hours' AND s.channel <> 'online' {stores} {assortment}
GROUP BY 1 ORDER BY 1;

-- panel: checkout_hours_refunds, roll-up, last-hours
SELECT t.site_name, s.receipt_id, s.line_number, s.sold_at, p.product_name, s.net_amount, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{hours} hours' AND s.quantity < 0 {stores} {assortment}
ORDER BY s.net_amount, s.site_id, s.receipt_id, s.line_number LIMIT 20;

-- panel: checkout_today_against_usual, roll-up, periods
SELECT extract(hour FROM s.sold_at) AS hour_of_day,
       count(*) FILTER (WHERE s.sale_date = {current_date}) AS line_count,
       round(count(*) FILTER (WHERE s.sale_date < {current_date}) / 3.0, 1) AS usual_line_count
FROM sales s {joins}
WHERE s.sale_date IN ({current_date}, {current_date} - 7, {current_date} - 14, {current_date} - 21) {stores}
GROUP BY 1 ORDER BY 1;

-- panel: range_subcategories, roll-up, page
SELECT p.subcategory, sum(s.net_amount) AS net,
       sum(s.net_amount) FILTER (WHERE p.is_private_label) AS own_label_net,
       round(sum(s.net_amount - s.cost_amount) / nullif(sum(s.quantity), 0), 2) AS unit_margin
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: range_slow_sellers, roll-up, page
SELECT p.product_id, p.product_name, sum(s.quantity) AS units, max(s.sale_date) AS last_sale_day
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.category = {category} AND NOT p.is_perishable {stores}
GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 25;

-- panel: range_half_years, roll-up, periods
SELECT u.parent_company,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {week_start} - 182) AS last_26_weeks,
       sum(s.net_amount) FILTER (WHERE s.sale_date < {week_start} - 182) AS previous_26_weeks
FROM sales s {joins}
WHERE s.sale_date >= {week_start} - 364 AND s.sale_date < {week_start} AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 12;

-- panel: range_rolling_channels, roll-up, rolling-days
SELECT s.channel, s.promotion_id IS NULL AS is_full_price, sum(s.quantity) AS units, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{rolling_days} days' AND p.category = {category} {stores}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: range_year_by_size, roll-up, year-by-attributes
SELECT t.sales_area_m2 >= 2500 AS is_large_store, p.subcategory, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
WHERE s.sale_date > {current_date} - 365 AND p.category = {category} {stores}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: estate_year_by_age, roll-up, year-by-attributes
SELECT extract(year FROM t.opened_on) AS opening_year, p.is_perishable, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s {joins}
WHERE s.sale_date >= {week_start} - 364 {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: estate_rolling_weekdays, roll-up, rolling-days
SELECT w.site_name, extract(isodow FROM s.sale_date) AS weekday, sum(s.cost_amount) AS cost, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{rolling_days} days' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: estate_fiscal_years, roll-up, many-years
SELECT c.fiscal_year, t.store_format, sum(s.net_amount) AS net, sum(s.net_amount) FILTER (WHERE s.channel = 'online') AS online_net
FROM sales s {joins}
WHERE s.sale_date >= {year_start} - INTERVAL '{years} years' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

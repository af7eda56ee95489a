-- The pages of the dashboards workload. A page has a name, an audience and a weight, and names 4 to 12 panels.
-- A panel has a name, a class and a kind. One that uses {now} also returns it, as {as_of}, so that the check is exact.

-- page: trading_overview, chain, 24
-- panels: page_totals page_daily page_regions page_departments page_channels page_top_stores page_top_products
-- panels: page_baskets periods_totals last_year_by_region last_year_by_department last_year_daily

-- page: live_trading, chain, 12
-- panels: hours_totals hours_by_store hours_timeline hours_top_products today_against_last_week

-- page: category_review, chain, 10
-- panels: category_periods category_year_to_date category_last_year_weekly category_top_products category_promotions
-- panels: category_year_by_cluster category_stock

-- page: rolling_trends, chain, 6
-- panels: rolling_totals rolling_daily rolling_by_category rolling_by_region

-- page: annual_review, chain, 5
-- panels: year_region_by_department year_format_by_category year_cluster_by_label year_to_date_by_region
-- panels: last_year_by_department years_monthly

-- page: customer_overview, chain, 3
-- panels: page_baskets page_customers page_basket_values page_channels last_year_customers

-- page: long_term_trends, chain, 2
-- panels: years_monthly years_by_department years_by_region year_to_date_by_region

-- page: store_today, store, 20
-- panels: today_totals today_against_last_week page_departments page_top_products page_baskets hours_totals
-- panels: page_stockouts

-- page: store_performance, store, 12
-- panels: page_totals page_daily page_channels periods_totals last_year_by_department last_year_daily rolling_daily
-- panels: page_customers years_monthly

-- page: store_supply, store, 6
-- panels: page_stockouts page_waste page_deliveries page_top_products

-- panel: page_totals, roll-up, page
SELECT sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products};

-- panel: today_totals, roll-up, page
SELECT sum(s.net_amount) AS net, count(*) AS line_count, max(s.sold_at) AS last_sale
FROM sales s {joins}
WHERE s.sale_date = {current_date} {stores} {products};

-- panel: page_daily, roll-up, page
SELECT s.sale_date, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s {joins}
WHERE s.sale_date BETWEEN {since} AND {current_date} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: page_regions, roll-up, page
SELECT t.region, sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: page_departments, roll-up, page
SELECT p.department, sum(s.net_amount) AS net,
       round(100 * sum(s.net_amount - s.cost_amount) / nullif(sum(s.net_amount), 0), 1) AS margin_percent
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1;

-- panel: page_channels, roll-up, page
SELECT s.channel, sum(s.net_amount) AS net, sum(s.net_amount) FILTER (WHERE s.promotion_id IS NOT NULL) AS promoted_net
FROM sales s {joins}
WHERE s.sale_date >= {since} AND s.sale_date < {current_date} + 1 {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: page_top_stores, roll-up, page
SELECT t.site_id, t.site_name, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10;

-- panel: page_top_products, roll-up, page
SELECT p.product_id, p.product_name, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20;

-- panel: page_baskets, distinct, page
SELECT count(DISTINCT (s.site_id, s.receipt_id)) AS baskets,
       round(sum(s.net_amount) / nullif(count(DISTINCT (s.site_id, s.receipt_id)), 0), 2) AS net_per_basket
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products};

-- panel: page_customers, distinct, page
SELECT count(DISTINCT s.customer_id) AS customers
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products};

-- panel: page_basket_values, percentile, page
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY b.total) AS median_total, max(b.total) AS max_total
FROM (SELECT sum(s.net_amount) AS total
      FROM sales s {joins}
      WHERE s.sale_date >= {since} {stores} {products}
      GROUP BY s.site_id, s.receipt_id) b;

-- panel: page_stockouts, roll-up, page
SELECT p.department, count(*) FILTER (WHERE s.on_hand <= 0) AS stockouts, sum(s.on_hand * s.unit_cost) AS stock_value
FROM stock s {joins}
WHERE 1 = 1 {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: page_waste, roll-up, page
SELECT p.category, sum(s.waste_quantity * p.list_price) AS waste_value
FROM stock_daily s {joins}
WHERE s.stock_date >= {since} - 1 {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- panel: page_deliveries, roll-up, page
SELECT s.delivery_date, count(*) AS line_count, sum(s.quantity) AS units
FROM deliveries s {joins}
WHERE s.delivery_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: hours_totals, roll-up, last-hours
SELECT sum(s.net_amount) AS net, sum(s.quantity) AS units, max(s.sold_at) AS last_sale, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{hours} hours' {stores} {assortment};

-- panel: hours_by_store, roll-up, last-hours
SELECT s.site_id, max(s.sold_at) AS last_sale, sum(s.quantity) AS units, {as_of}
FROM sales s {joins}
WHERE s.sold_at > {now} - INTERVAL '{hours} hours' {stores} {assortment}
GROUP BY 1 ORDER BY 2, 1 LIMIT 50;

-- panel: hours_timeline, roll-up, last-hours
SELECT date_trunc('hour', s.sold_at) AS sale_hour, sum(s.net_amount) AS net, max(s.net_amount) AS max_line, {as_of}
FROM sales s {joins}
WHERE s.sold_at BETWEEN {now} - INTERVAL '{hours} hours' AND {now} {stores} {assortment}
GROUP BY 1 ORDER BY 1;

-- panel: hours_top_products, roll-up, last-hours
SELECT p.product_id, p.product_name, sum(s.quantity) AS units, max(s.sold_at) AS last_sale, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{hours} hours' {stores} {assortment}
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20;

-- panel: rolling_totals, roll-up, rolling-days
SELECT sum(s.net_amount) AS net, count(*) AS line_count, round(avg(s.net_amount), 2) AS mean_line, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{rolling_days} days' {stores} {products};

-- panel: rolling_daily, roll-up, rolling-days
SELECT date_trunc('day', s.sold_at) AS sale_day, sum(s.net_amount) AS net, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{rolling_days} days' AND s.sold_at < {now} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: rolling_by_category, roll-up, rolling-days
SELECT p.category, sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{rolling_days} days' {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- panel: rolling_by_region, roll-up, rolling-days
SELECT t.region, s.channel, sum(s.net_amount) AS net, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{rolling_days} days' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: today_against_last_week, roll-up, periods
SELECT extract(hour FROM s.sold_at) AS sale_hour,
       sum(s.net_amount) FILTER (WHERE s.sale_date = {current_date}) AS net_today,
       sum(s.net_amount) FILTER (WHERE s.sale_date = {current_date} - 7) AS net_last_week
FROM sales s {joins}
WHERE s.sale_date IN ({current_date}, {current_date} - 7) {stores} {assortment}
GROUP BY 1 ORDER BY 1;

-- panel: periods_totals, roll-up, periods
SELECT sum(CASE WHEN s.sale_date = {current_date} THEN s.net_amount ELSE 0 END) AS net_today,
       sum(CASE WHEN s.sale_date >= {since} THEN s.net_amount ELSE 0 END) AS net_selected,
       sum(CASE WHEN s.sale_date >= {month_start} THEN s.net_amount ELSE 0 END) AS month_to_date,
       sum(CASE WHEN s.sale_date >= {quarter_start} THEN s.net_amount ELSE 0 END) AS quarter_to_date
FROM sales s {joins}
WHERE s.sale_date >= {current_date} - 92 {stores} {products};

-- panel: last_year_by_region, roll-up, last-year
SELECT t.region,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {since}) AS net,
       sum(s.net_amount) FILTER (WHERE s.sale_date <= {current_date} - 364) AS net_last_year
FROM sales s {joins}
WHERE (s.sale_date BETWEEN {since} AND {current_date} OR s.sale_date BETWEEN {since} - 364 AND {current_date} - 364)
      {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: last_year_by_department, roll-up, last-year
SELECT p.department,
       sum(CASE WHEN s.sale_date >= {since} THEN s.net_amount END) AS net,
       sum(CASE WHEN s.sale_date <= {current_date} - 364 THEN s.net_amount END) AS net_last_year
FROM sales s {joins}
WHERE s.sale_date >= {since} - 364 {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: last_year_daily, roll-up, last-year
WITH this_year AS (SELECT s.sale_date, sum(s.net_amount) AS net
                   FROM sales s {joins}
                   WHERE s.sale_date >= {since} {stores} {products}
                   GROUP BY 1),
     last_year AS (SELECT s.sale_date, sum(s.net_amount) AS net
                   FROM sales s {joins}
                   WHERE s.sale_date BETWEEN {since} - 364 AND {current_date} - 364 {stores} {products}
                   GROUP BY 1)
SELECT a.sale_date, a.net, b.net AS net_last_year
FROM this_year a LEFT JOIN last_year b ON b.sale_date = a.sale_date - 364
ORDER BY 1;

-- panel: last_year_customers, distinct, last-year
SELECT count(DISTINCT s.customer_id) FILTER (WHERE s.sale_date >= {since}) AS customers,
       count(DISTINCT s.customer_id) FILTER (WHERE s.sale_date < {since}) AS customers_last_year
FROM sales s {joins}
WHERE (s.sale_date >= {since} OR s.sale_date BETWEEN {since} - 364 AND {current_date} - 364) {stores} {products};

-- panel: year_to_date_by_region, roll-up, last-year
SELECT t.region,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {year_start}) AS net,
       sum(s.net_amount) FILTER (WHERE s.sale_date <= {current_date} - INTERVAL '1 year') AS net_last_year
FROM sales s {joins}
WHERE s.sale_date >= date_trunc('year', {current_date}) - INTERVAL '1 year' {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: category_periods, roll-up, periods
SELECT p.subcategory,
       sum(CASE WHEN s.sale_date >= {since} THEN s.net_amount ELSE 0 END) AS net_selected,
       sum(CASE WHEN s.sale_date > {current_date} - 28 THEN s.net_amount ELSE 0 END) AS net_4_weeks,
       sum(CASE WHEN s.sale_date > {current_date} - 91 THEN s.net_amount ELSE 0 END) AS net_13_weeks,
       sum(s.net_amount) AS net_52_weeks
FROM sales s {joins}
WHERE s.sale_date > {current_date} - 364 AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: category_year_to_date, roll-up, periods
SELECT p.brand, sum(s.net_amount) AS year_to_date,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {month_start}) AS month_to_date,
       sum(s.quantity) FILTER (WHERE s.sale_date >= {week_start}) AS units_this_week
FROM sales s {joins}
WHERE s.sale_date >= date_trunc('year', {current_date}) AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- panel: category_last_year_weekly, roll-up, last-year
SELECT c.fiscal_week,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {week_start} - 49) AS net,
       sum(s.net_amount) FILTER (WHERE s.sale_date <= {current_date} - 364) AS net_last_year
FROM sales s {joins}
WHERE (s.sale_date >= {week_start} - 49 OR s.sale_date BETWEEN {week_start} - 413 AND {current_date} - 364)
      AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: category_top_products, roll-up, page
SELECT p.product_id, p.product_name, sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.category = {category} {stores}
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 20;

-- panel: category_promotions, roll-up, page
SELECT m.mechanic, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: category_stock, roll-up, page
SELECT p.subcategory, sum(s.on_hand) AS on_hand, sum(s.on_order) AS on_order
FROM stock s {joins}
WHERE p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: category_year_by_cluster, roll-up, year-by-attributes
SELECT t.store_cluster, p.subcategory, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date > {current_date} - 364 AND p.category = {category} {stores}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: year_region_by_department, roll-up, year-by-attributes
SELECT t.region, p.department, sum(s.net_amount) AS net, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
WHERE s.sale_date > {current_date} - INTERVAL '1 year' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: year_format_by_category, roll-up, year-by-attributes
SELECT t.store_format, p.category, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date BETWEEN {current_date} - 364 AND {current_date} - 1 {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: year_cluster_by_label, roll-up, year-by-attributes
SELECT t.store_cluster, p.is_private_label, sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s {joins}
WHERE s.sale_date >= {year_start} {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: years_monthly, roll-up, many-years
SELECT CAST(date_trunc('month', s.sale_date) AS date) AS sale_month, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date >= {month_start} - INTERVAL '{years} years' {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: years_by_department, roll-up, many-years
SELECT extract(year FROM s.sale_date) AS sale_year, p.department, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date >= {year_start} - INTERVAL '{years} years' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: years_by_region, roll-up, many-years
SELECT c.fiscal_year, c.fiscal_quarter, t.region, sum(s.net_amount - s.cost_amount) AS margin
FROM sales s {joins}
WHERE s.sale_date >= {year_start} - INTERVAL '{years} years' {stores} {products}
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

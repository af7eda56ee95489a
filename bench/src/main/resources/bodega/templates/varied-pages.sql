-- The pages of the group varied. The format is that of standard-pages.sql.

-- page: morning_report, chain, 28
-- panels: tile_totals tile_trend tile_formats tile_departments tile_store_ranks tile_promotion_mix tile_brands

-- page: intraday_monitor, chain, 12
-- panels: recent_totals recent_store_activity recent_hourly recent_channels recent_largest_lines

-- page: supplier_scorecard, chain, 8
-- panels: scorecard_periods scorecard_buckets scorecard_months scorecard_products scorecard_unsold_stock

-- page: category_scorecard, chain, 8
-- panels: brand_periods brand_year_ranking category_moving_total category_price_spread tile_formats

-- page: pricing_review, chain, 4
-- panels: tile_totals tile_promotion_mix price_realization category_price_spread tile_brands

-- page: yearly_rankings, chain, 2
-- panels: year_top_products year_top_brands trailing_weeks trailing_regions

-- page: shopper_review, chain, 1.5
-- panels: tile_totals tile_receipts tile_repeat_customers tile_trend

-- page: manager_morning, store, 24
-- panels: tile_totals tile_trend tile_departments tile_brands tile_receipts recent_totals recent_hourly

-- page: manager_review, store, 10
-- panels: tile_departments tile_promotion_mix trailing_weeks year_top_products price_realization tile_repeat_customers

-- panel: tile_totals, roll-up, page
SELECT coalesce(sum(s.net_amount), 0) AS net, sum(s.net_amount) - sum(s.cost_amount) AS margin, count(1) AS line_count
FROM sales s {joins}
WHERE s.sale_date >= {since} AND s.sale_date <= {current_date} {stores} {products};

-- panel: tile_trend, roll-up, page
SELECT date_trunc('day', CAST(s.sale_date AS timestamp)) AS sale_day, sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: tile_formats, roll-up, page
SELECT t.region || ' / ' || t.store_format AS segment, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: tile_departments, roll-up, page
SELECT p.department, sum(s.net_amount) AS net, sum(s.cost_amount) / nullif(sum(s.net_amount), 0) AS cost_ratio
FROM sales s {joins}
WHERE s.sale_date BETWEEN {since} AND {current_date} {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1;

-- panel: tile_store_ranks, roll-up, page
SELECT s.site_id, max(t.site_name) AS site_name, sum(s.net_amount) AS net,
       dense_rank() OVER (ORDER BY sum(s.net_amount) DESC) AS net_rank
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 4, 1 LIMIT 25;

-- panel: tile_promotion_mix, roll-up, page
SELECT CASE WHEN s.promotion_id IS NOT NULL THEN 'promoted' WHEN p.is_private_label THEN 'own label' ELSE 'regular' END AS sale_type,
       sum(s.net_amount) AS net, sum(s.discount_amount) AS discount
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: tile_brands, roll-up, page
SELECT p.brand, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.brand IS NOT NULL {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- panel: tile_receipts, distinct, page
SELECT count(*) AS baskets, round(avg(total), 2) AS mean_total, round(avg(line_count), 1) AS mean_lines
FROM (SELECT sum(s.net_amount) AS total, count(*) AS line_count
      FROM sales s {joins}
      WHERE s.sale_date >= {since} {stores} {products}
      GROUP BY s.site_id, s.receipt_id) receipts;

-- panel: tile_repeat_customers, distinct, page
SELECT count(*) AS customers, count(*) FILTER (WHERE last_day > first_day) AS repeat_customers
FROM (SELECT min(s.sale_date) AS first_day, max(s.sale_date) AS last_day
      FROM sales s {joins}
      WHERE s.sale_date >= {since} AND s.customer_id IS NOT NULL {stores} {products}
      GROUP BY s.customer_id) cards;

-- panel: recent_totals, roll-up, last-hours
SELECT max(s.sold_at) AS last_sale, max(s.net_amount) AS max_line, sum(s.net_amount) AS net, {as_of}
FROM sales s {joins}
WHERE s.sold_at > {now} - {hours} * INTERVAL '1 hour' {stores} {products};

-- panel: recent_store_activity, roll-up, last-hours
SELECT t.site_name, max(s.sold_at) AS last_sale, max(s.receipt_id) AS last_receipt, count(*) AS line_count, {as_of}
FROM sales s {joins}
WHERE s.sold_at BETWEEN {now} - INTERVAL '{hours} hours' AND {now} {stores} {products}
GROUP BY 1 ORDER BY 2, 1 LIMIT 50;

-- panel: recent_hourly, roll-up, last-hours
SELECT date_trunc('hour', s.sold_at) AS sale_hour, sum(s.net_amount) AS net, max(s.quantity) AS max_quantity, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= date_trunc('hour', {now}) - INTERVAL '{hours} hours' {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: recent_channels, roll-up, last-hours
SELECT s.channel, max(s.sold_at) AS last_sale, max(s.discount_amount / nullif(s.quantity, 0)) AS max_unit_discount,
       sum(s.net_amount) FILTER (WHERE s.sold_at >= {now} - INTERVAL '30 minutes') AS net_30_minutes, {as_of}
FROM sales s {joins}
WHERE s.sale_date >= {current_date} - 2 AND s.sold_at + INTERVAL '{hours} hours' >= {now} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: recent_largest_lines, roll-up, last-hours
SELECT s.site_id, s.receipt_id, s.line_number, p.product_name, s.net_amount, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - INTERVAL '{hours} hours' {stores} {products}
ORDER BY s.net_amount DESC, 1, 2, 3 LIMIT 10;

-- panel: scorecard_periods, roll-up, periods
SELECT p.category,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {week_start}) AS week_to_date,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {month_start}) AS month_to_date,
       sum(s.net_amount) FILTER (WHERE s.sale_date >= {year_start}) AS year_to_date,
       sum(s.net_amount) FILTER (WHERE s.sale_date BETWEEN {month_start} - 364 AND {current_date} - 364) AS month_last_year
FROM sales s {joins}
WHERE s.sale_date >= {current_date} - 400 AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: scorecard_buckets, roll-up, periods
SELECT CASE WHEN {current_date} - s.sale_date < 7 THEN '1 last week'
            WHEN {current_date} - s.sale_date < 28 THEN '2 weeks 2 to 4'
            WHEN {current_date} - s.sale_date < 91 THEN '3 weeks 5 to 13'
            ELSE '4 earlier' END AS age_band,
       sum(s.net_amount) AS net, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date > {current_date} - INTERVAL '1 year' AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: scorecard_months, roll-up, periods
SELECT extract(year FROM s.sale_date) AS sale_year, extract(month FROM s.sale_date) AS sale_month, sum(s.net_amount) AS net,
       sum(s.net_amount) - lag(sum(s.net_amount)) OVER (ORDER BY min(s.sale_date)) AS net_change
FROM sales s {joins}
WHERE s.sale_date >= {month_start} - INTERVAL '12 months' AND u.supplier_id = {supplier} {stores}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: scorecard_products, roll-up, periods
SELECT s.product_id, min(p.product_name) AS product_name,
       sum(CASE WHEN s.sale_date >= {since} THEN s.quantity ELSE 0 END) AS units_selected,
       sum(CASE WHEN s.sale_date >= {quarter_start} THEN s.quantity ELSE 0 END) AS units_quarter,
       sum(s.quantity) AS units_year
FROM sales s {joins}
WHERE s.sale_date > {current_date} - 364 AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 5 DESC, 1 LIMIT 30;

-- panel: scorecard_unsold_stock, distinct, page
SELECT t.region, count(*) AS item_count, sum(s.on_hand) AS units
FROM stock s {joins}
WHERE s.on_hand > 0 AND t.site_type = 'store' AND p.supplier_id = {supplier} {stores}
  AND NOT EXISTS (SELECT 1 FROM sales sold
                  WHERE sold.site_id = s.site_id AND sold.product_id = s.product_id AND sold.sale_date >= {current_date} - 7)
GROUP BY 1 ORDER BY 1;

-- panel: brand_periods, roll-up, periods
SELECT p.brand,
       sum(CASE WHEN s.sale_date > {current_date} - 28 THEN s.net_amount END) AS net_4_weeks,
       sum(CASE WHEN s.sale_date BETWEEN {current_date} - 55 AND {current_date} - 28 THEN s.net_amount END) AS net_previous,
       sum(CASE WHEN s.sale_date <= {current_date} - 364 THEN s.net_amount END) AS net_last_year
FROM sales s {joins}
WHERE s.sale_date > {current_date} - 392 AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20;

-- panel: brand_year_ranking, roll-up, periods
SELECT * FROM (SELECT p.subcategory, p.brand, sum(s.net_amount) AS net,
                      rank() OVER (PARTITION BY p.subcategory ORDER BY sum(s.net_amount) DESC) AS net_rank
               FROM sales s {joins}
               WHERE s.sale_date >= {year_start} AND p.category = {category} {stores}
               GROUP BY 1, 2) ranked
WHERE net_rank <= 5
ORDER BY 1, 4, 2;

-- panel: category_moving_total, roll-up, rolling-days
SELECT s.sale_date,
       sum(sum(s.net_amount)) OVER (ORDER BY s.sale_date RANGE BETWEEN INTERVAL '27 days' PRECEDING AND CURRENT ROW) AS net_28_days
FROM sales s {joins}
WHERE s.sale_date > {current_date} - {rolling_days} - 27 AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: category_price_spread, roll-up, page
SELECT p.subcategory, max(s.net_amount / nullif(s.quantity, 0)) AS max_price,
       CAST(stddev_samp(s.net_amount / nullif(s.quantity, 0)) AS numeric(14, 4)) AS price_deviation
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.category = {category} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: price_realization, roll-up, page
SELECT p.department, round(100 * sum(s.net_amount) / nullif(sum(s.quantity * p.list_price), 0), 1) AS realization_percent,
       count(*) FILTER (WHERE s.quantity > 0 AND s.net_amount < 0.7 * s.quantity * p.list_price) AS deep_cut_lines
FROM sales s {joins}
WHERE s.sale_date >= {since} {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: year_top_products, roll-up, periods
SELECT p.product_name || ' #' || CAST(p.product_id AS text) AS product_label, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date >= {year_start} {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;

-- panel: year_top_brands, roll-up, periods
SELECT p.brand, u.parent_company, sum(s.quantity) AS units, sum(s.net_amount) AS net
FROM sales s {joins}
WHERE s.sale_date > {current_date} - 364 {stores} {products}
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- panel: trailing_weeks, roll-up, rolling-days
SELECT date_trunc('week', s.sold_at) AS week_start, sum(s.net_amount) AS net, max(s.net_amount) AS max_line, {as_of}
FROM sales s {joins}
WHERE s.sold_at > {now} - {rolling_days} * INTERVAL '1 day' {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: trailing_regions, roll-up, rolling-days
SELECT t.region, sum(s.net_amount) AS net, round(sum(s.net_amount) / {rolling_days}, 2) AS net_per_day
FROM sales s {joins}
WHERE CAST(s.sold_at AS date) > {current_date} - {rolling_days} {stores} {products}
GROUP BY 1 ORDER BY 1;

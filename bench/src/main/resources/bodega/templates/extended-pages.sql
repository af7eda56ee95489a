-- The pages of the second workload. standard-pages.sql describes the format.

-- page: pricing_overview, chain, 24
-- panels: pricing_totals pricing_districts pricing_campaigns pricing_shoppers pricing_periods pricing_last_year
-- panels: pricing_growth

-- page: live_markdowns, chain, 12
-- panels: markdown_hours_by_district markdown_hours_by_channel markdown_hours_by_brand pricing_periods

-- page: supplier_review, chain, 14
-- panels: vendor_quarters vendor_last_year vendor_rolling_weeks vendor_year_by_district vendor_daily

-- page: sourcing_trends, chain, 8
-- panels: sourcing_year_by_warehouse sourcing_rolling_formats sourcing_years pricing_last_year

-- page: store_pricing, store, 26
-- panels: pricing_totals pricing_campaigns pricing_shoppers pricing_periods pricing_growth markdown_hours_by_channel

-- page: store_sourcing, store, 10
-- panels: vendor_daily vendor_quarters vendor_last_year vendor_rolling_weeks

-- panel: pricing_totals, roll-up, page
SELECT sum(s.net_amount + s.discount_amount) AS gross, count(*) FILTER (WHERE s.discount_amount > 0) AS discounted_lines
FROM sales s {joins}
WHERE s.sale_date BETWEEN {since} AND {current_date} {stores} {products};

-- panel: pricing_districts, roll-up, page
SELECT t.district, round(100 * sum(s.discount_amount) / nullif(sum(s.net_amount), 0), 2) AS discount_percent
FROM sales s {joins}
WHERE s.sale_date > {since} - 1 {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: pricing_campaigns, roll-up, page
SELECT m.campaign, sum(s.discount_amount) AS discount, sum(s.cost_amount) AS cost
FROM sales s {joins}
WHERE s.sale_date >= {since} AND s.promotion_id IS NOT NULL {stores} {products}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- panel: pricing_shoppers, distinct, page
SELECT s.channel, count(DISTINCT s.customer_id) AS customers
FROM sales s {joins}
WHERE s.sale_date >= {since} AND s.discount_amount > 0 {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: pricing_periods, roll-up, periods
SELECT p.is_perishable,
       sum(s.discount_amount) FILTER (WHERE s.sale_date = {current_date} - 1) AS discount_yesterday,
       sum(s.discount_amount) FILTER (WHERE s.sale_date >= {since}) AS discount_selected,
       count(CASE WHEN s.sale_date < {month_start} THEN 1 END) AS lines_last_month
FROM sales s {joins}
WHERE s.sale_date >= date_trunc('month', {current_date}) - INTERVAL '1 month' {stores} {products}
GROUP BY 1 ORDER BY 1;

-- panel: pricing_last_year, roll-up, last-year
SELECT t.store_format, CASE WHEN s.sale_date >= {since} THEN 'this year' ELSE 'last year' END AS year_label,
       round(sum(s.net_amount) / nullif(sum(s.quantity), 0), 2) AS mean_price
FROM sales s {joins}
WHERE (s.sale_date >= {since} OR s.sale_date BETWEEN {since} - INTERVAL '1 year' AND {current_date} - INTERVAL '1 year')
      {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: pricing_growth, roll-up, last-year
SELECT p.category,
       sum(CASE WHEN s.sale_date >= {since} THEN s.quantity
                WHEN s.sale_date <= {current_date} - 364 THEN -s.quantity ELSE 0 END) AS unit_growth
FROM sales s {joins}
WHERE s.sale_date BETWEEN {since} - 364 AND {current_date} {stores} {products}
GROUP BY 1 ORDER BY 2, 1 LIMIT 15;

-- panel: markdown_hours_by_district, roll-up, last-hours
SELECT t.district, max(s.discount_amount) AS max_discount, count(*) AS line_count, {as_of}
FROM sales s {joins}
WHERE s.sold_at > {now} - INTERVAL '{hours} hours' {stores} {assortment}
GROUP BY 1 ORDER BY 1;

-- panel: markdown_hours_by_channel, roll-up, last-hours
SELECT s.channel, min(s.sold_at) AS first_sale, max(s.sold_at) AS last_sale, sum(s.discount_amount) AS discount, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= date_trunc('hour', {now}) - INTERVAL '{hours} hours' AND s.sold_at <= {now} {stores} {assortment}
GROUP BY 1 ORDER BY 1;

-- panel: markdown_hours_by_brand, roll-up, last-hours
SELECT p.brand, sum(s.discount_amount) AS discount, max(s.quantity) AS max_quantity, {as_of}
FROM sales s {joins}
WHERE s.sold_at >= {now} - {hours} * INTERVAL '60 minutes' AND s.quantity > 0 {stores} {assortment}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- panel: vendor_daily, roll-up, page
SELECT s.sale_date, sum(s.cost_amount) AS cost, sum(s.quantity) AS units
FROM sales s {joins}
WHERE s.sale_date >= {since} AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: vendor_quarters, roll-up, periods
SELECT p.category,
       sum(s.cost_amount) FILTER (WHERE s.sale_date >= {quarter_start}) AS this_quarter,
       sum(s.cost_amount) FILTER (WHERE s.sale_date >= {quarter_start} - INTERVAL '3 months'
                                    AND s.sale_date < {quarter_start}) AS last_quarter,
       sum(s.cost_amount) AS four_quarters
FROM sales s {joins}
WHERE s.sale_date >= {quarter_start} - INTERVAL '9 months' AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: vendor_last_year, roll-up, last-year
SELECT extract(month FROM s.sale_date) AS sale_month,
       sum(s.quantity) FILTER (WHERE extract(year FROM s.sale_date) = extract(year FROM {current_date})) AS units,
       sum(s.quantity) FILTER (WHERE extract(year FROM s.sale_date) < extract(year FROM {current_date})) AS units_last_year
FROM sales s {joins}
WHERE s.sale_date >= {year_start} - INTERVAL '12 months' AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: vendor_rolling_weeks, roll-up, rolling-days
SELECT date_trunc('week', s.sold_at) AS sale_week, sum(s.net_amount - s.cost_amount) AS margin, {as_of}
FROM sales s {joins}
WHERE s.sold_at BETWEEN {now} - INTERVAL '{rolling_days} days' AND {now} AND p.supplier_id = {supplier} {stores}
GROUP BY 1 ORDER BY 1;

-- panel: vendor_year_by_district, roll-up, year-by-attributes
SELECT t.district, p.department, sum(s.cost_amount) AS cost
FROM sales s {joins}
WHERE s.sale_date >= {current_date} - INTERVAL '52 weeks' AND p.supplier_id = {supplier} {stores}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: sourcing_year_by_warehouse, roll-up, year-by-attributes
SELECT t.home_warehouse_id, u.country, sum(s.cost_amount) AS cost, count(*) AS line_count
FROM sales s {joins}
WHERE s.sale_date >= {month_start} - INTERVAL '11 months' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: sourcing_rolling_formats, roll-up, rolling-days
SELECT t.store_format, p.is_perishable, sum(s.quantity) AS units, max(s.sold_at) AS last_sale, {as_of}
FROM sales s {joins}
WHERE s.sold_at > {now} - INTERVAL '{rolling_days} days' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

-- panel: sourcing_years, roll-up, many-years
SELECT CAST(date_trunc('quarter', s.sale_date) AS date) AS sale_quarter, p.is_private_label, sum(s.cost_amount) AS cost
FROM sales s {joins}
WHERE s.sale_date >= {quarter_start} - INTERVAL '{years} years' {stores} {products}
GROUP BY 1, 2 ORDER BY 1, 2;

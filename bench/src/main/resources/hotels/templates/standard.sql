-- The format is that of bodega/templates/standard.sql. HotelParameters defines the placeholders.

-- template: revenue_by_source, roll-up, 4
SELECT country, source, sum(amount) AS revenue
FROM (
    SELECT h.country, 'rooms' AS source, s.amount FROM stays s {joins} WHERE {period} {stores}
    UNION ALL
    SELECT h.country, 'extras', s.amount FROM charges s {joins} WHERE {period} {stores}
    UNION ALL
    SELECT h.country, 'refunds', -s.amount FROM refunds s {joins} WHERE {period} {stores}) amounts
GROUP BY ROLLUP (country, source)
ORDER BY country, source;

-- template: top_items, roll-up, 4
SELECT s.item_key, sum(s.amount) AS revenue
FROM charges s, dates d, items i, hotels h
WHERE d.date_key = s.date_key AND i.item_key = s.item_key AND h.site_id = s.site_id AND {period} {stores} {products}
GROUP BY s.item_key
ORDER BY revenue DESC, s.item_key
LIMIT {limit};

-- template: class_growth, roll-up, 3
WITH this_period AS (
    SELECT i.item_class, sum(s.amount) AS revenue FROM charges s {joins}
    WHERE {period} {stores} {products} GROUP BY i.item_class),
previous_period AS (
    SELECT i.item_class, sum(s.amount) AS revenue FROM charges s {joins}
    WHERE {previous_period} {stores} {products} GROUP BY i.item_class)
SELECT a.item_class, a.revenue - coalesce(b.revenue, 0) AS growth
FROM this_period a LEFT JOIN previous_period b ON b.item_class = a.item_class
ORDER BY a.item_class;

-- template: weekly_outlet_share, roll-up, 3
SELECT d.week_index, i.outlet,
       round(100 * sum(s.amount) / sum(sum(s.amount)) OVER (PARTITION BY d.week_index), 2) AS share_percent
FROM charges s {joins}
WHERE {period} {stores}
GROUP BY d.week_index, i.outlet
ORDER BY d.week_index, i.outlet;

-- template: totals_by_date_subquery, roll-up, 2
SELECT sum(s.amount) AS revenue, sum(s.tip) AS tips
FROM charges s {joins}
WHERE s.quantity > 0 {stores} {products} AND s.date_key IN (SELECT d.date_key FROM dates d WHERE {period});

-- template: refund_rate, roll-up, 2
SELECT i.outlet, sum(s.amount) AS revenue, sum(r.amount) AS refunded
FROM charges s {joins}
LEFT JOIN refunds r ON r.site_id = s.site_id AND r.charge_id = s.charge_id
WHERE {period} {stores}
GROUP BY i.outlet
ORDER BY i.outlet;

-- template: extras_by_room_type, roll-up, 2
SELECT y.room_type, sum(s.amount) AS revenue
FROM charges s {joins}
JOIN stays y ON y.site_id = s.site_id AND y.stay_id = s.stay_id
WHERE {period} {stores} {products}
GROUP BY y.room_type
ORDER BY y.room_type;

-- template: booking_curve, roll-up, 2
SELECT b.year_number, b.month_number, sum(s.night_count) AS nights
FROM stays s {joins}
JOIN dates b ON b.date_key = s.booking_date_key
WHERE {period} {stores}
GROUP BY b.year_number, b.month_number
ORDER BY b.year_number, b.month_number;

-- template: stays_after_a_refund, cross-site-join, 0.3
SELECT s.room_type, count(*) AS stay_count
FROM stays s {joins}
WHERE {period} {stores}
  AND s.guest_key IN (SELECT s.guest_key FROM refunds s {joins} WHERE {previous_period} AND s.reason = 'quality')
GROUP BY s.room_type
ORDER BY s.room_type;

-- template: explore_charges, roll-up, 6
-- fields: country brand hotel outlet item_class item vendor tier home_country birth_decade
-- fields: quarter_number month_number week_index calendar_date day_name charge_hour
-- fields: revenue row_count mean_amount max_amount units tips guest_count median_amount weekends members large_amounts
SELECT {keys} {measures} FROM charges s {joins} WHERE {period} {stores} {products} {filters} {grouping};

-- template: explore_stays, roll-up, 3
-- fields: country brand hotel room_type tier home_country birth_decade quarter_number month_number week_index day_name
-- fields: revenue row_count mean_amount max_amount nights mean_lead_days guest_count median_amount weekends members
SELECT {keys} {measures} FROM stays s {joins} WHERE {period} {stores} {filters} {grouping};

-- template: explore_refunds, roll-up, 1
-- fields: country hotel outlet item_class item vendor reason tier month_number week_index
-- fields: revenue row_count mean_amount max_amount guest_count members large_amounts
SELECT {keys} {measures} FROM refunds s {joins} WHERE {period} {stores} {products} {filters} {grouping};

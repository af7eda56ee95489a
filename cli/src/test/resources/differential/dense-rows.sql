-- Enough rows for wide covers and derived roll-ups. No receipt spans two dates or channels until a transaction says so.

DELETE FROM sales;
INSERT INTO products
SELECT g, 'item ' || g, 'D' || g % 3, 'C' || g % 4, 'S1', nullif('B' || g % 3, 'B0'), 1 + g % 4, true, false, g * 0.25
FROM generate_series(15, 120) g;
INSERT INTO sales
SELECT site, receipt, line, day, day + receipt % 4 * interval '1 hour', 1 + floor(120 * fraction ^ 2), nullif(receipt * line % 9, 0) % 6,
       nullif(receipt % 40, 0), (ARRAY['till', 'online', 'self_checkout'])[1 + receipt % 3], line - 2, round(fraction * 20 - 1, 1), 0.1 * line, receipt % 7
FROM generate_series(1, 4) site, generate_series(1, 500) receipt, generate_series(1, 4) line,
     LATERAL (SELECT (ARRAY(SELECT calendar_date FROM calendar ORDER BY 1))[1 + receipt % 11] AS day,
                     abs(hashtext(concat_ws(' ', site, receipt, line)) % 1000) / 1000.0 AS fraction) drawn;
ANALYZE;

INSERT INTO items SELECT g, (ARRAY['a', 'b'])[g % 3] FROM generate_series(1, 5) g;
INSERT INTO dated
SELECT 1 + r % 3, r, l, DATE '2026-03-01' + r / 12, TIMESTAMP '2026-03-01' + r * INTERVAL '2 hours',
       nullif((r + l) % 7, 0), (r * l) % 17 * 1.25
FROM generate_series(0, 359) r, generate_series(1, 3) l;
-- Each date ends at 05:00 UTC on the next day.
INSERT INTO keyed
SELECT site_id, receipt, line, to_char(day, 'YYYYMMDD')::integer, sold_at + INTERVAL '5 hours', item, amount FROM dated;
INSERT INTO undated SELECT site_id, receipt, line, sold_at, item, amount FROM dated;
INSERT INTO instants SELECT * FROM undated;

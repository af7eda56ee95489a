ALTER TABLE refunds DROP CONSTRAINT paid_key;
INSERT INTO date_dim
SELECT g, DATE '2025-12-20' + g, nullif(g / 10, 3), (g + 7) % 7 FROM generate_series(-2, 40) g WHERE g <> 13;
INSERT INTO calendar SELECT to_char(d_date, 'YYYYMMDD')::bigint, d_date, d_month, d_dow FROM date_dim;
INSERT INTO date_dim VALUES (2147483647, NULL, 9, 0), (-2147483648, NULL, 8, 1);
INSERT INTO calendar VALUES (99991231, '9999-12-31', 9, 0), (-1, NULL, NULL, 2), (5000000000, NULL, 8, 1);

INSERT INTO tickets
SELECT 1 + t % 3, t, l, nullif(t / 6 - 3, 20), nullif((t + l) % 6, 0), (t * l) % 17 * 1.25
FROM generate_series(1, 280) t, generate_series(1, 3) l;
INSERT INTO refunds
SELECT site_id, ticket, line, to_char(DATE '2025-12-20' + sold_date_sk + line, 'YYYYMMDD')::bigint, item_sk, amount
FROM tickets WHERE ticket % 4 = 0;
INSERT INTO stock
SELECT site_id, sold_date_sk, item_sk, min(ticket), sum(amount)
FROM tickets WHERE sold_date_sk IS NOT NULL AND item_sk > 2 GROUP BY 1, 2, 3;

INSERT INTO tickets
SELECT 3, 300 + n, 1, k, 1, n
FROM unnest(ARRAY[-2147483648, -2147483647, -2147483646, 2147483645, 2147483646, 2147483647]) WITH ORDINALITY AS u(k, n);
INSERT INTO refunds
SELECT 3, 300 + n, 1, k, 1, n
FROM unnest(ARRAY[-9223372036854775808, -2147483648, -1, 0, 20251299, 99991231, 2147483647, 5000000000, 9223372036854775807])
     WITH ORDINALITY AS u(k, n);
INSERT INTO stock VALUES (3, -32768, 1, 1, 1), (3, 32767, 1, 1, 2);
INSERT INTO item SELECT g, (ARRAY['a', 'b'])[g % 3] FROM generate_series(1, 4) g;

-- Valid in PostgreSQL and in DuckDB.
CREATE TABLE samples (
    id integer PRIMARY KEY, i2 smallint, i4 integer, j4 integer, i8 bigint,
    n2 numeric(10, 2), n3 numeric(9, 3), nw numeric(30, 10), f4 real, f8 double precision,
    tx text, ty text, vc varchar(12), fl boolean, da date, ts timestamp, tu timestamp, tm time, iv interval
);
INSERT INTO samples VALUES
    (1, 1, 7, 2, 10, 201.00, 200.000, 1.5, 1.5, 2.5, 'Hello World', 'o', 'abc', true, '2026-01-31', '2026-03-08 02:30:00', '2025-12-31 23:59:59.999999', '10:20:30', '1 day'),
    (2, -5, -7, 2, -9000000000, -0.05, 0.001, -12345678901234567890.0123456789, -0.1, -1e-7, '  pad  ', ' ', 'a%c', false, '2024-02-29', '2026-11-01 01:30:00.25', '2026-01-01 00:00:00', '00:00:00', '1 year 2 months 3 days 04:05:06.5'),
    (3, 0, 0, 0, 0, 0.00, 0.000, 0, 0, 0, '', '', '', true, '2021-01-03', '1969-12-31 23:59:58.5', '2000-02-29 12:00:00', '23:59:59.5', '0 seconds'),
    (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
    (5, 32767, 2147483647, -1, 9223372036854775807, 99999999.99, -999999.999, 0.0000000001, 3.4e38, 1e300, 'Ünï çödé 😀x', 'ï', 'Z', false, '2000-12-31', '2026-12-28 12:00:00', '2026-07-04 18:45:10', '12:00:00', '-36 hours'),
    (6, 12, 100, -3, 123456789012, 2.50, -2.500, 99999.99995, 123456.7, 123456789.125, 'a,b,,c', ',', '420', NULL, '2026-10-25', '2026-10-25 02:15:45.123456', NULL, '01:02:03.000004', '30 days'),
    (7, 3, 15, NULL, 3, -12.35, 12.345, 7, 2.5, -3.5, '12.50', NULL, '2026-03-01', true, '1999-06-15', '2001-01-01 00:00:00', '2026-03-31 06:00:00', NULL, '1 month'),
    (8, -32768, -2147483648, -1, -9223372036854775808, 0.50, 1.000, 0.5, 16777216, 1e15, 'it''s 5% \_ "x"', '%\_%', 'ab ', false, '2026-03-29', '2026-03-29 13:05:09', '2026-03-29 13:05:09', '13:05:09', '1 month -1 day');
CREATE TABLE shops (shop_id integer PRIMARY KEY, name text, region text, opened date);
INSERT INTO shops VALUES
    (1, 'Alpha', 'north', '2020-01-01'), (2, 'beta', 'north', '2021-06-30'), (3, 'Gamma', 'south', '2019-03-15'),
    (4, 'delta', NULL, '2022-12-01'), (5, 'Empty', 'west', NULL);
CREATE TABLE orders (order_id integer PRIMARY KEY, shop_id integer, day date, kind text, quantity integer, amount numeric(10, 2), weight numeric(8, 3));
INSERT INTO orders VALUES
    (1, 1, '2026-01-01', 'web', 2, 10.00, 1.500), (2, 1, '2026-01-01', 'till', 1, 5.25, 0.250),
    (3, 1, '2026-01-03', 'web', 4, 20.00, NULL), (4, 2, '2026-01-03', 'till', 1, 5.00, 2.000),
    (5, 2, '2026-01-08', NULL, 3, -7.50, 0.125), (6, 3, '2026-02-01', 'web', NULL, NULL, 3.000),
    (7, 3, '2026-02-02', 'till', 2, 100.10, 10.000), (8, 4, '2026-02-02', 'till', 1, 5.00, 2.000),
    (9, NULL, '2026-03-15', 'web', 8, 33.33, 0.001), (10, 9, '2026-03-15', 'phone', 1, 0.00, 0.000);
CREATE TABLE documents (id integer PRIMARY KEY, body text);
INSERT INTO documents VALUES
    (1, ' {"b": [1, 2.50, {"c": null}], "a" : "x\ty\u00e9", "aa": 1e2, "a": "last"} '), (2, '[1, "a", [2, 3], {"a": 1}, null]'),
    (3, '"a"'), (4, '1.0'), (5, 'null'), (6, NULL), (7, '[]'), (8, '{}'), (9, 'true'), (10, '1'), (11, '-0.5e-1'),
    (12, '{"a": {"b": "\"\\ 😀\u0001"}, "é": false}'), (13, '{"a": 1}'), (14, '[[3], 1.00]'), (15, '{"b": [2.5]}'), (16, '"\ud83d\ude00" '), (17, 'false'), (18, '[-1, 2]'), (19, '[-1.5, 1]');

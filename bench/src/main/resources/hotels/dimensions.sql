-- DuckDB statements that fill the reference tables. HotelGenerator sets the variables.

-- A uniform number in [0, 1) that depends only on the seed and the arguments. Unlike hash(), MD5 never changes.
CREATE MACRO draw_uniform(purpose, id) AS
    (md5_number_lower(concat_ws(' ', getvariable('seed'), purpose, id)) >> 11) / 9007199254740992;
-- An index below value_count. An exponent above 1 prefers the low indexes.
CREATE MACRO draw_index(purpose, id, value_count, exponent) AS
    CAST(floor(value_count * pow(draw_uniform(purpose, id), exponent)) AS integer);

SET VARIABLE first_date_key = CAST(julian(getvariable('first_date')) AS integer);
SET VARIABLE guest_count = 50000;

INSERT INTO dates
SELECT getvariable('first_date_key') + range, getvariable('first_date') + CAST(range AS integer) AS calendar_date,
       year(calendar_date), quarter(calendar_date), month(calendar_date),
       (calendar_date - DATE '1970-01-01' + 3) // 7, dayname(calendar_date)
FROM range(-730, getvariable('day_count') + 730);

INSERT INTO hotels
SELECT range, 'country ' || range % 3, 'brand ' || range % 2 FROM range(1, getvariable('hotel_count') + 1);

INSERT INTO items
SELECT range, 'outlet ' || range % 6, 'class ' || range % 60, 'vendor ' || draw_index('vendor', range, 200, 2),
       (150 + 25 * draw_index('price', range, 400, 3)) * 0.01
FROM range(getvariable('item_count'));

INSERT INTO guests
SELECT range, 'country ' || draw_index('home', range, 30, 3),
       [NULL, 'silver', 'gold', 'platinum'][1 + draw_index('tier', range, 4, 2)],
       1945 + draw_index('birth', range, 60, 1)
FROM range(getvariable('guest_count'));

-- DuckDB statements that fill one hotel's tables, after dimensions.sql.

SET VARIABLE stays_per_day =
    CAST(ceil(getvariable('charges_per_day') / 12 * (0.4 + 1.2 * draw_uniform('size', getvariable('site_id')))) AS bigint);

INSERT INTO stays
SELECT getvariable('site_id') AS site, range,
       getvariable('first_date_key') + range // getvariable('stays_per_day') AS arrival_key,
       arrival_key - draw_index('lead time', (site, range), 200, 3),
       CASE WHEN draw_uniform('member', (site, range)) < 0.8
            THEN draw_index('guest', (site, range), getvariable('guest_count'), 1.5) END,
       ['standard', 'superior', 'family', 'suite'][1 + draw_index('room', (site, range), 4, 2)],
       1 + draw_index('nights', (site, range), 7, 2.5) AS nights,
       nights * (69 + 40 * draw_index('room', (site, range), 4, 2) + draw_index('rate', (site, arrival_key), 60, 1))
FROM range(getvariable('stays_per_day') * getvariable('day_count'));

INSERT INTO charges
SELECT site_id, charge_id, stay_id,
       date_key + draw_index('night', (site_id, charge_id), night_count, 1),
       360 + draw_index('time', (site_id, charge_id), 1080, 0.8),
       guest_key, item_key,
       1 + draw_index('quantity', (site_id, charge_id), 4, 4) AS unit_count,
       unit_count * unit_price,
       CASE WHEN draw_uniform('has tip', (site_id, charge_id)) < 0.2
            THEN 0.5 * (1 + draw_index('tip', (site_id, charge_id), 20, 2)) END
FROM (SELECT range AS charge_id, range // 12 AS stay_id,
             draw_index('item', (getvariable('site_id'), range), getvariable('item_count'), 3) AS item_key
      FROM range(12 * getvariable('stays_per_day') * getvariable('day_count')))
JOIN stays USING (stay_id)
JOIN items USING (item_key)
ORDER BY charge_id;

INSERT INTO refunds
SELECT site_id, charge_id,
       CASE WHEN draw_uniform('paid', (site_id, charge_id)) < 0.97
            THEN date_key + draw_index('delay', (site_id, charge_id), 30, 3) END,
       guest_key, item_key,
       ['wrong item', 'quality', 'duplicate', 'goodwill'][1 + draw_index('reason', (site_id, charge_id), 4, 1.5)],
       amount
FROM charges
WHERE draw_uniform('refund', (site_id, charge_id)) < 0.05;

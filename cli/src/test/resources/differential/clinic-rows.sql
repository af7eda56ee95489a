INSERT INTO "Drug Codes" VALUES ('a', 'x', 1.0, true), ('A', 'x', 1.00, NULL), ('', NULL, 0.125, false), ('it''s', 'é', NULL, true);
UPDATE "Drug Codes" SET dosing = interval '1 day';
INSERT INTO tariffs SELECT "Code", g, nullif(g, 2) * 1.25 FROM "Drug Codes", generate_series(0, 2) g;
INSERT INTO "Visits"
SELECT 1 + g % 3, md5(g::text)::uuid, (ARRAY['a', 'A', '', 'it''s', 'b'])[1 + g % 7], nullif(g % 5, 4),
       DATE '2026-01-01' + nullif(g % 8, 0), TIMESTAMPTZ '2026-01-01' + g * interval '97 minutes',
       round(nullif(g % 11, 0) * 1.5 + 0.001 * (g % 11), g % 11 % 4), nullif(g % 9, 0) * 0.25, g % 4 * 0.5,
       (ARRAY['n', 'no', 'N'])[1 + g % 4], g % 5 * interval '10 hours', g % 2
FROM generate_series(1, 90) g;
INSERT INTO readings
SELECT 1 + g % 2, TIMESTAMP '1969-12-30' + nullif(g % 6, 0) * interval '20 hours', TIME '23:00' + g % 3 * interval '40 minutes',
       (ARRAY['a', '', 'b'])[1 + g % 4], 9000000000000000000 - g % 3, 1e26 + g % 3
FROM generate_series(1, 60) g;
INSERT INTO doses
SELECT s, "Code", DATE '2026-01-01' + g, DATE '2026-01-03' + g % 2, nullif(g, 2) FROM "Drug Codes", generate_series(0, 4) g, generate_series(1, 3) s;

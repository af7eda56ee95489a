CREATE VIEW pairs (n) AS SELECT i, i * 1.5 AS scaled, ARRAY[i] AS list FROM generate_series(1, 3) i ORDER BY i DESC;
SELECT * FROM pairs;
CREATE VIEW pairs AS SELECT 1;
CREATE VIEW items AS SELECT 1;
CREATE VIEW twice AS SELECT 1 AS a, 2 AS a;
CREATE VIEW wide (a, b) AS SELECT 1;
CREATE VIEW broken AS SELECT missing FROM items;
CREATE VIEW public."Total's" AS SELECT sum(scaled) AS total FROM pairs -- a comment
;
WITH pairs AS (SELECT 100 AS scaled) SELECT total, pairs.scaled FROM "Total's", pairs;
SELECT a.n, b.n FROM pairs a JOIN public.pairs b ON a.n = b.n + 1 ORDER BY 1;
\dv
\d pairs
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' AND table_name < 'q' ORDER BY 1;

-- A star is expanded when the view is created.
CREATE VIEW copy_of_pairs AS SELECT * FROM pairs;
CREATE OR REPLACE VIEW pairs AS SELECT 7 AS n, 0.25 AS scaled, ARRAY[1] AS list, 'new' AS added;
SELECT * FROM copy_of_pairs;
CREATE OR REPLACE VIEW pairs AS SELECT 7 AS n;
CREATE TEMP TABLE pairs (n int);
SELECT (SELECT count(*) FROM pairs) AS temporary, (SELECT count(*) FROM copy_of_pairs) AS permanent;
DROP TABLE pairs;

BEGIN;
CREATE VIEW kept AS SELECT 1 AS a;
SAVEPOINT s;
DROP VIEW kept;
SELECT * FROM kept;
ROLLBACK TO s;
SELECT * FROM kept;
ROLLBACK;
SELECT * FROM kept;
BEGIN READ ONLY;
CREATE VIEW kept AS SELECT 1;
ROLLBACK;

DROP VIEW pairs;
DROP VIEW missing;
DROP VIEW IF EXISTS items;
DROP VIEW IF EXISTS missing, copy_of_pairs;
DROP VIEW pairs CASCADE;
SELECT * FROM "Total's";

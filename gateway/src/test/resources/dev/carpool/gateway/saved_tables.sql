-- Each line runs on Carpool and on PostgreSQL. Both must give the same rows, row count or SQLSTATE.

-- Types
CREATE TABLE kinds (a bool, b int2, c int4, d int8, e real, f float8, g numeric(4,1), h numeric(18,3), i numeric(30,6), j numeric, k text, l varchar(3), m char(3), n date, o time, p timestamp, q timestamptz, r interval, s uuid, t bytea, u json, v jsonb, w int4[], x text[], y numeric(5,1)[], z timestamp(0))
INSERT INTO kinds VALUES (true, -32768, 2147483647, -9223372036854775807, -1.5, '1e-300', -999.94, 123456789012345.6785, '-123456789012345678901234.0000005', 1.2300, 'it''s ü 🙂', 'ab    ', 'a', '0001-01-01', '23:59:59.999999', '9999-12-31 23:59:59.999999', '2026-06-01 12:00+05:30', '1 year -2 days 3:04:05.6', 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '\x00ff', '{"b": 1,  "a": 2}', '{"b": 1,  "a": 2.50}', '{1,NULL}', ARRAY['a b', NULL], '{1.26}', '2026-01-01 00:00:00.5')
INSERT INTO kinds (a, e, f, k) VALUES ('no', 'NaN', '-0', ''), (NULL, '-Infinity', 'Infinity', NULL)
INSERT INTO kinds SELECT * FROM kinds
CREATE TABLE kinds_copy AS TABLE kinds
SELECT * FROM kinds_copy ORDER BY e
SELECT sum(g), sum(h), sum(i), sum(j), max(n), min(r), count(DISTINCT s), count(*) FILTER (WHERE m = 'a  ') FROM kinds
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'kinds_copy'::regclass AND attnum > 0 ORDER BY attnum

-- Assignment casts
CREATE TABLE casts (n int, d numeric(6,2), f real, t text, day date, ts timestamp)
INSERT INTO casts VALUES (1.5, 7, 16777217, 1.50, timestamp '2026-01-02 03:04', date '2026-01-02'), (-2.5, 1e2, 0.1, true, '2026-1-2', '2026-01-02T03:04:05'), (DEFAULT, -0.001, -0, 007, NULL, NULL)
INSERT INTO casts SELECT id * 1.5, id / 3.0, price, price, date '2026-01-01' + id, date '2026-01-01' + id FROM items WHERE id < 4
INSERT INTO casts (d, t) SELECT 1.005::float8, 'a'::char(4)
SELECT * FROM casts ORDER BY n, d
INSERT INTO casts (n) VALUES (2147483648)
INSERT INTO casts (n) VALUES ('1.5')
INSERT INTO casts (n) VALUES (true)
INSERT INTO casts (d) VALUES (9999.995)
INSERT INTO casts (day) VALUES ('2026-02-30')
INSERT INTO casts (day) VALUES ('0000-01-01')
INSERT INTO casts (ts) VALUES ('2026-01-01 25:00:00')
INSERT INTO casts (day) VALUES (20260101)
INSERT INTO casts (day) SELECT id FROM items
INSERT INTO casts (n) VALUES (1), (1 / 0)
INSERT INTO casts (n) SELECT 100 / (200 - id) FROM items
INSERT INTO casts (n, n) VALUES (1, 1)
INSERT INTO casts (missing) VALUES (1)
INSERT INTO casts (n, d) VALUES (1)
INSERT INTO casts (n) VALUES (1, 2)
INSERT INTO casts VALUES (1), (1, 2)
INSERT INTO kinds (l) VALUES ('abcd')
INSERT INTO missing VALUES (1)
SELECT count(*) FROM casts

-- Keys
CREATE TABLE keyed (a int, b text, c int NOT NULL, CONSTRAINT keyed_pkey PRIMARY KEY (a, b))
INSERT INTO keyed VALUES (1, 'x', 1), (1, 'y', 2), (2, 'x', 3)
INSERT INTO keyed VALUES (3, 'x', 1), (1, 'y', 2)
INSERT INTO keyed VALUES (4, 'x', 1), (4, 'x', 2)
INSERT INTO keyed VALUES (NULL, 'x', 1)
INSERT INTO keyed (a, b) VALUES (5, 'x')
SELECT a, b, c FROM keyed GROUP BY a, b ORDER BY 1, 2
CREATE TABLE equal_keys (n numeric, f float8, i interval, j jsonb, PRIMARY KEY (n, f, i, j))
INSERT INTO equal_keys VALUES (1.0, 0, '1 day', '1.0'), (1.00, '-0', '24 hours', '1')
CREATE TABLE bad (a int, a text)
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
CREATE TABLE bad (a int, PRIMARY KEY (b))
CREATE TABLE bad (a no_such_type)
CREATE TABLE bad (a int) ON COMMIT DROP
CREATE TABLE bad (a, b) AS SELECT 1
CREATE TABLE bad AS SELECT 1 AS a, 2 AS a
CREATE TABLE bad AS SELECT 100 / (200 - id) FROM items
CREATE TEMP TABLE public.bad (a int)
CREATE TABLE keyed (a int)
CREATE TABLE items (a int)
CREATE TABLE IF NOT EXISTS keyed (a int)
CREATE TABLE IF NOT EXISTS keyed AS SELECT 1 / 0
TABLE bad

-- DELETE and TRUNCATE
CREATE TABLE whole AS SELECT generate_series(1, 3) AS a
DELETE FROM whole WHERE to_jsonb(whole) = '{"a": 2}' OR 3 IN (SELECT whole.*)
DROP TABLE whole
CREATE TABLE list AS SELECT id, name FROM items
DELETE FROM list WHERE id % 2 = 0
DELETE FROM list AS l WHERE l.id IN (SELECT a FROM keyed)
DELETE FROM list USING keyed k, items WHERE list.id = k.a + 2 AND items.id < 3
DELETE FROM list WHERE id = (SELECT max(id) FROM list) OR NULL
DELETE FROM list WHERE NOT EXISTS (SELECT * FROM list next WHERE next.id = list.id + 20)
DELETE FROM list WHERE 1 / (id - 99) = 0
DELETE FROM list WHERE missing
DELETE FROM list WHERE id
DELETE FROM list WHERE count(*) > 0
DELETE FROM list WHERE false
SELECT count(*), sum(id), min(name), sum(price) FROM list JOIN items USING (id, name)
DELETE FROM list
TRUNCATE keyed, missing
TRUNCATE TABLE keyed, casts RESTART IDENTITY CASCADE
SELECT (SELECT count(*) FROM keyed), (SELECT count(*) FROM list), (SELECT max(n) FROM casts)
CREATE TABLE empty AS SELECT id FROM items WITH NO DATA
SELECT * FROM empty RIGHT JOIN items USING (id) WHERE id = 1

-- Schemas and names
CREATE SCHEMA finance
CREATE SCHEMA finance
CREATE SCHEMA IF NOT EXISTS finance
CREATE SCHEMA public
CREATE SCHEMA pg_mine
CREATE TABLE nowhere.t (a int)
CREATE TABLE finance.items AS SELECT id, price * 2 AS price FROM items WHERE id < 3
CREATE TABLE "finance"."Mixed.Case" ("Order" int, "select" text)
INSERT INTO finance."Mixed.Case" VALUES (1, 'a')
SELECT finance."Mixed.Case"."Order", i.price FROM finance."Mixed.Case", finance.items i ORDER BY 2
SELECT public."Mixed.Case"."Order" FROM finance."Mixed.Case"
TABLE "finance.items"
SET search_path = finance, public
SELECT count(*), 'items'::regclass, 'public.items'::regclass, current_schemas(false), current_schema(), current_setting('default_table_access_method') FROM pg_class WHERE relname = 'items' AND pg_table_is_visible(oid)
SELECT count(*) FROM items
CREATE VIEW doubled AS SELECT * FROM items
CREATE TEMP TABLE items AS SELECT * FROM items LIMIT 1
SELECT count(*) FROM items
DROP TABLE items
RESET search_path
SELECT count(*) FROM finance.doubled
TABLE doubled
DROP SCHEMA finance
DROP SCHEMA nowhere
DROP SCHEMA IF EXISTS nowhere

-- Renames, which views follow, and comments
COMMENT ON TABLE finance.items IS 'Prices'
COMMENT ON COLUMN finance.items.price IS $text$It's doubled$text$
COMMENT ON VIEW finance.doubled IS 'All'
COMMENT ON SCHEMA finance IS 'Money'
COMMENT ON COLUMN finance.items.missing IS 'x'
COMMENT ON VIEW finance.items IS 'x'
COMMENT ON TABLE finance.doubled IS 'x'
ALTER TABLE finance.items RENAME TO prices
ALTER TABLE finance.prices RENAME price TO cost
ALTER TABLE finance.prices RENAME COLUMN id TO price
ALTER TABLE finance.prices RENAME COLUMN cost TO price
ALTER TABLE finance.prices RENAME missing TO other
ALTER TABLE finance.prices RENAME TO doubled
ALTER VIEW finance.prices RENAME TO other
ALTER TABLE IF EXISTS missing RENAME TO other
CREATE TABLE finance.items (id text)
ALTER SCHEMA finance RENAME TO money
ALTER TABLE money.prices SET SCHEMA public
ALTER TABLE money.items SET SCHEMA public
SELECT * FROM money.doubled ORDER BY 1
SELECT obj_description('prices'::regclass, 'pg_class'), col_description('prices'::regclass, 2), obj_description('money.doubled'::regclass, 'pg_class'), obj_description('money'::regnamespace, 'pg_namespace')
COMMENT ON TABLE prices IS NULL
SELECT obj_description('prices'::regclass, 'pg_class')
DROP TABLE prices
DROP VIEW prices
DROP TABLE money.doubled
CREATE OR REPLACE VIEW prices AS SELECT 1
DROP TABLE prices CASCADE
TABLE money.doubled
DROP SCHEMA money CASCADE
TABLE money.items

-- Temporary views
CREATE TEMP VIEW cheap AS SELECT id FROM items WHERE price < 4
CREATE TEMP TABLE picks AS TABLE cheap
CREATE VIEW picked AS SELECT count(*) FROM picks
SELECT relname, relkind, relpersistence FROM pg_class WHERE relname IN ('cheap', 'picks', 'picked') ORDER BY 1
TABLE pg_temp.picked
DROP TABLE picks
DISCARD TEMP
TABLE cheap

-- Transactions
BEGIN; CREATE TABLE undone AS TABLE items; INSERT INTO list VALUES (1); ROLLBACK
TABLE undone
INSERT INTO list VALUES (1); INSERT INTO keyed VALUES (NULL)
BEGIN READ ONLY; INSERT INTO list VALUES (1)
ROLLBACK
BEGIN READ ONLY; CREATE SCHEMA other
ROLLBACK
BEGIN; INSERT INTO list VALUES (2); ALTER TABLE list RENAME TO renamed; INSERT INTO renamed VALUES (3); CREATE TABLE list (id int); COMMIT
SELECT id FROM renamed UNION ALL TABLE list ORDER BY 1
BEGIN; CREATE TEMP TABLE scratch (n int) ON COMMIT DELETE ROWS; INSERT INTO scratch VALUES (1); CREATE TEMP TABLE gone ON COMMIT DROP AS SELECT 1; COMMIT
TABLE scratch
TABLE gone

-- The statements of dbt: a seed, a table model with a view on it, their second run, and an incremental model
create schema if not exists "dbt"
BEGIN
create table "carpool"."dbt"."regions" ("id" integer,"name" text,"share" float8,"since" date,"is_open" boolean)
insert into "carpool"."dbt"."regions" ("id", "name", "share", "since", "is_open") values (1,'North',0.25,'2026-01-01'::date,true),(2,NULL, -1.5,NULL,false)
COMMIT
BEGIN; truncate table "carpool"."dbt"."regions"; insert into "carpool"."dbt"."regions" ("id", "name") values (3,'South'); COMMIT
BEGIN
/* {"app": "dbt"} */ create  table "carpool"."dbt"."totals__dbt_tmp" as ( with r as (select * from "carpool"."dbt"."regions") select id, price from r join items using (id) );
alter table "carpool"."dbt"."totals__dbt_tmp" rename to "totals"
create index if not exists "abc" on "carpool"."dbt"."totals" using btree (id)
comment on table "carpool"."dbt"."totals" is $dbt_comment_literal_block$Totals$dbt_comment_literal_block$;
comment on column "carpool"."dbt"."totals".id is $dbt_comment_literal_block$Key$dbt_comment_literal_block$;
COMMIT
drop table if exists "carpool"."dbt"."totals__dbt_backup" cascade
BEGIN; create view "carpool"."dbt"."report__dbt_tmp" as ( select * from "carpool"."dbt"."totals" ); alter table "carpool"."dbt"."report__dbt_tmp" rename to "report"; COMMIT
select tablename as name, schemaname as schema, 'table' as type from pg_tables where schemaname ilike 'dbt' union all select viewname, schemaname, 'view' from pg_views where schemaname ilike 'dbt' union all select matviewname, schemaname, 'materialized_view' from pg_matviews where schemaname ilike 'dbt' order by 1
select distinct v.relname, t.relname from pg_class v join pg_depend own on own.refobjid = v.oid and own.classid = 'pg_rewrite'::regclass and own.refclassid = 'pg_class'::regclass and own.deptype = 'i' join pg_depend other on other.objid = own.objid and other.refobjid != own.refobjid join pg_class t on t.oid = other.refobjid join pg_namespace n on n.oid = t.relnamespace and n.nspname != 'information_schema' and n.nspname not like 'pg\_%'
select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale from "carpool".INFORMATION_SCHEMA.columns where table_name = 'totals' and table_schema = 'dbt' order by ordinal_position
BEGIN; create table "carpool"."dbt"."totals__dbt_tmp" as ( select id, price from items where id < 3 ); alter table "carpool"."dbt"."totals" rename to "totals__dbt_backup"; alter table "carpool"."dbt"."totals__dbt_tmp" rename to "totals"; COMMIT
TABLE dbt.report
drop table if exists "carpool"."dbt"."totals__dbt_backup" cascade
TABLE dbt.report
create temporary table "totals__dbt_tmp1200" as ( select id, 0 * price as price from items where id in (2, 5) );
BEGIN; delete from "carpool"."dbt"."totals" as DBT_INTERNAL_DEST where (id) in ( select distinct id from "totals__dbt_tmp1200" as DBT_INTERNAL_SOURCE ); insert into "carpool"."dbt"."totals" ("id", "price") ( select "id", "price" from "totals__dbt_tmp1200" ); COMMIT
TABLE dbt.totals ORDER BY 1
drop schema if exists "dbt" cascade

-- A numeric keeps modifiers that no fixed-point type holds.
CREATE TABLE wide (a numeric(40,2), b numeric(5,-2), c numeric(2,4), d numeric(40,1)[])
INSERT INTO wide VALUES (1.005, 1249, 0.00125, '{1.25}'), (3, -51, NULL, NULL)
INSERT INTO wide SELECT price / 3, id * 70, 0, ARRAY[price] FROM items WHERE id = 1
INSERT INTO wide (c) VALUES (0.5)
ALTER TABLE wide RENAME a TO e
CREATE TABLE wide_copy (f) AS SELECT e, b FROM wide
INSERT INTO wide_copy VALUES (2.555, 777)
TABLE wide ORDER BY 1
TABLE wide_copy ORDER BY 1
-- An operator drops the modifiers, and a list of VALUES keeps common ones.
CREATE TABLE signed AS SELECT +price AS a, price FROM items WHERE id = 1
INSERT INTO signed VALUES (2.555, 2.555)
TABLE signed ORDER BY 1
CREATE TABLE listed AS VALUES (1.5::numeric(3,1), 1::numeric(3,1), 'a'::varchar(2)), (2::numeric(3,1), 2::numeric(4,2), 'b'::varchar(2))
INSERT INTO listed VALUES (2.55, 2.555, 'c')
INSERT INTO listed VALUES (3, 3, 'long')
TABLE listed ORDER BY 1
-- Columns with the name of their schema
CREATE SCHEMA plans; CREATE TABLE plans.budget AS SELECT id FROM items WHERE id < 4; CREATE VIEW planned AS SELECT plans.budget.id FROM plans.budget
DELETE FROM plans.budget WHERE plans.budget.id = 1
ALTER SCHEMA plans RENAME TO controlling
TABLE planned ORDER BY 1
CREATE TABLE loads (id int, author text); INSERT INTO loads VALUES (1, current_user)
SELECT id FROM loads WHERE author = current_user

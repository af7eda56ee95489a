-- Each line has the user who runs it. "hidden" marks a statement for which PostgreSQL denies what does not exist here.

-- Roles
operator: CREATE ROLE staff
operator: CREATE USER ana WITH ENCRYPTED PASSWORD 'ana' NOSUPERUSER NOCREATEDB NOCREATEROLE CONNECTION LIMIT -1 VALID UNTIL 'infinity'
operator: CREATE ROLE ben LOGIN PASSWORD 'ben' IN ROLE staff
operator: CREATE ROLE bi LOGIN NOINHERIT PASSWORD 'bi'
operator: CREATE GROUP "Mixed Case" ROLE ana ADMIN ben
operator: CREATE ROLE staff
operator: CREATE ROLE public
operator: CREATE ROLE none
operator: CREATE ROLE pg_mine
operator: CREATE ROLE current_user
operator: CREATE ROLE
operator: CREATE ROLE x LOGIN NOLOGIN
operator: CREATE ROLE x FLYING
operator: CREATE ROLE x PASSWORD 5
operator: CREATE ROLE x IN ROLE missing
operator: CREATE ROLE x IN ROLE x
operator: DROP ROLE x
operator: DROP ROLE IF EXISTS x, y
operator: DROP ROLE operator
operator: DROP ROLE current_user
operator: DROP ROLE public
operator: ALTER ROLE missing LOGIN
operator: ALTER ROLE ana SET nonsense = 1
operator: ALTER ROLE ana SET statement_timeout = 'soon'
operator: ALTER ROLE ana SET statement_timeout TO '90s'
ana: SHOW statement_timeout
operator: ALTER ROLE ana RESET ALL
ana: CREATE ROLE x
ana: DROP ROLE ben
ana: ALTER ROLE ben PASSWORD 'x'
ana: ALTER ROLE ana NOINHERIT
ana: ALTER USER CURRENT_USER PASSWORD 'ana'
ana: SELECT current_user, session_user, current_role

-- Memberships
operator: GRANT missing TO ana
operator: GRANT staff TO missing
operator: GRANT staff TO PUBLIC
operator: GRANT staff TO staff
operator: GRANT ben TO staff
operator: GRANT staff (id) TO ana
operator: GRANT staff TO ben
operator: REVOKE staff FROM ana
operator: GRANT staff
ana: GRANT staff TO ana
ben: GRANT "Mixed Case" TO bi
ben: REVOKE "Mixed Case" FROM bi, ana
operator: REVOKE ADMIN OPTION FOR "Mixed Case" FROM ben
ben: GRANT "Mixed Case" TO bi
ben: SELECT pg_has_role('Mixed Case', 'MEMBER'), pg_has_role('staff', 'USAGE'), pg_has_role('ana', 'MEMBER')
operator: SELECT pg_has_role('ben', 'staff', 'MEMBER'), pg_has_role('ana', 'staff', 'MEMBER')
operator: SELECT rolname, rolcanlogin, rolinherit FROM pg_roles WHERE rolname IN ('ana', 'bi', 'staff') ORDER BY 1
operator: SELECT r.rolname, m.rolname, admin_option FROM pg_auth_members JOIN pg_roles r ON r.oid = roleid JOIN pg_roles m ON m.oid = member WHERE m.rolname = 'ben' ORDER BY 1

-- Source tables
ben: SELECT count(*) FROM items -- hidden
operator: GRANT SELECT (id, name) ON items TO staff
ben: SELECT id, name FROM items WHERE id = 7
ben: SELECT price FROM items -- hidden
operator: GRANT SELECT ON TABLE public.items TO ana
ana: SELECT * FROM items WHERE id = 7
operator: GRANT SELECT ON missing TO ana
operator: GRANT SELECT ON nowhere.items TO ana
operator: GRANT SELECT (missing) ON items TO ana
operator: GRANT SELECT ON items TO bi, missing
bi: SELECT count(*) FROM items -- hidden
operator: GRANT FLY ON items TO ana
operator: GRANT USAGE ON items TO ana
operator: GRANT DELETE (id) ON items TO ana
operator: GRANT SELECT ON SCHEMA public TO ana
operator: GRANT USAGE ON SCHEMA missing TO ana
operator: GRANT USAGE ON SCHEMA public TO ana
operator: GRANT CONNECT ON DATABASE carpool TO ana
operator: GRANT CONNECT ON DATABASE missing TO ana
operator: GRANT SELECT ON items ana
operator: GRANT ON items TO ana
operator: DROP ROLE staff

-- SET ROLE
operator: GRANT staff, ana TO bi
bi: SELECT count(*) FROM items -- hidden
bi: SET ROLE ben
bi: SET ROLE missing
bi: SET ROLE ana
bi: SELECT current_user, session_user, count(*) FROM items
bi: SHOW role
bi: PREPARE priced AS SELECT max(price) FROM items
bi: SET ROLE 'staff'
bi: EXECUTE priced -- hidden
bi: RESET ALL
bi: SELECT current_user
bi: BEGIN
bi: SET LOCAL ROLE ana
bi: EXECUTE priced
bi: COMMIT
bi: SELECT current_user
bi: BEGIN
bi: SET ROLE NONE
bi: SELECT current_user
bi: ROLLBACK
bi: SELECT current_user
bi: SELECT set_config('role', 'ben', false)
bi: SELECT set_config('role', 'ana', false)
bi: SET SESSION ROLE staff
bi: RESET ROLE
bi: SELECT current_user, current_setting('role')
bi: SET role TO ana
bi: DISCARD ALL
bi: SELECT current_user
bi: SET ROLE ana
bi: RESET SESSION AUTHORIZATION
bi: SELECT current_user
bi: SET ROLE ana
bi: RESET session_authorization
bi: SELECT current_user
bi: SET ROLE ana
bi: SET session_authorization TO DEFAULT
bi: SELECT current_user
bi: SET ROLE ana
bi: SET SESSION SESSION AUTHORIZATION DEFAULT
bi: SELECT current_user
bi: SET ROLE ana
bi: BEGIN
bi: SET LOCAL SESSION AUTHORIZATION DEFAULT
bi: SELECT current_user
bi: COMMIT
bi: SELECT current_user
bi: RESET ROLE
operator: SET ROLE ana
operator: CREATE ROLE x
operator: RESET ROLE

-- Temporary relations belong to the role that has created them.
bi: SET ROLE ana
bi: CREATE TEMP TABLE scratch AS SELECT id FROM items WHERE id < 4
bi: CREATE TEMP VIEW scratch_ids AS SELECT id FROM scratch
bi: DELETE FROM scratch WHERE id = 1
bi: PREPARE scratch_count AS SELECT count(*) FROM scratch
bi: EXECUTE scratch_count
bi: SET ROLE staff
bi: SELECT count(*) FROM scratch -- hidden
bi: SELECT count(*) FROM pg_temp.scratch -- hidden
bi: SELECT count(*) FROM scratch_ids -- hidden
bi: EXECUTE scratch_count -- hidden
bi: INSERT INTO scratch VALUES (9) -- hidden
bi: DELETE FROM scratch -- hidden
bi: TRUNCATE scratch -- hidden
bi: DROP TABLE scratch CASCADE -- hidden
bi: CREATE TEMP TABLE scratch (id int)
bi: CREATE OR REPLACE TEMP VIEW scratch_ids AS SELECT 1 AS id
bi: RESET ROLE
bi: SELECT count(*) FROM scratch -- hidden
bi: SET ROLE ana
bi: SELECT count(*) FROM scratch_ids
bi: BEGIN
bi: CREATE TEMP TABLE dropped_at_commit (id int) ON COMMIT DROP
bi: CREATE TEMP TABLE emptied_at_commit (id int) ON COMMIT DELETE ROWS
bi: INSERT INTO emptied_at_commit VALUES (1)
bi: SET ROLE staff
bi: COMMIT
bi: SET ROLE ana
bi: SELECT count(*) FROM dropped_at_commit
bi: SELECT count(*) FROM emptied_at_commit
bi: SET ROLE staff
bi: DISCARD TEMP
bi: SET ROLE ana
bi: SELECT count(*) FROM scratch
bi: RESET ROLE
operator: CREATE TEMP TABLE handed_over AS SELECT 1 AS id
operator: ALTER TABLE handed_over OWNER TO ana
operator: SET ROLE ana
operator: SELECT id FROM handed_over
operator: DROP TABLE handed_over
operator: RESET ROLE

-- Transactions
operator: BEGIN
operator: CREATE ROLE x
operator: SAVEPOINT before_grant
operator: GRANT SELECT ON items TO x
operator: SET ROLE x
operator: SELECT count(*) FROM items
operator: ROLLBACK TO before_grant
operator: DROP ROLE x
operator: CREATE ROLE y
operator: ROLLBACK
operator: DROP ROLE y
operator: BEGIN READ ONLY
operator: CREATE ROLE x
operator: ROLLBACK
bi: BEGIN
bi: SET LOCAL ROLE ana
bi: CREATE VIEW cheap AS SELECT id, price FROM items WHERE price < 3
bi: GRANT SELECT ON cheap TO staff
bi: RESET ROLE
bi: COMMIT

-- Views
ben: SELECT * FROM cheap ORDER BY id
ana: SELECT viewowner FROM pg_views WHERE viewname = 'cheap'
ana: SELECT grantor, grantee, privilege_type FROM information_schema.role_table_grants WHERE table_name = 'cheap' AND grantee <> current_role
ben: DROP VIEW cheap
ben: ALTER VIEW cheap OWNER TO ben
ana: ALTER VIEW cheap OWNER TO ben
ana: ALTER VIEW cheap OWNER TO missing
ana: ALTER VIEW missing OWNER TO ana
ana: ALTER VIEW IF EXISTS missing OWNER TO ana
ana: CREATE OR REPLACE VIEW cheap AS SELECT id, price FROM items WHERE price < 2
ana: ALTER VIEW cheap RENAME TO cheapest
ben: SELECT * FROM cheapest
ana: CREATE VIEW mine AS SELECT price FROM items WHERE id = length(current_user)
ana: GRANT SELECT ON mine TO PUBLIC
bi: SELECT * FROM mine
ben: SELECT * FROM mine
ana: REVOKE ALL ON mine, cheapest FROM PUBLIC, staff CASCADE
ben: SELECT * FROM cheapest -- hidden
ana: GRANT SELECT ON cheapest TO ben
ana: DROP VIEW cheapest
ana: CREATE VIEW cheapest AS SELECT price FROM items
ben: SELECT * FROM cheapest -- hidden

-- Saved tables and schemas
ana: CREATE SCHEMA plans
ana: CREATE TABLE plans.budget (amount int)
ben: CREATE TABLE plans.other (amount int)
ana: GRANT SELECT ON ALL TABLES IN SCHEMA plans TO staff
ben: SELECT count(*) FROM plans.budget -- hidden
ana: GRANT USAGE ON SCHEMA plans TO staff
ben: SELECT count(*) FROM plans.budget
ben: INSERT INTO plans.budget VALUES (1)
ben: SELECT has_table_privilege('plans.budget', 'SELECT'), has_table_privilege('plans.budget', 'INSERT')
ana: GRANT INSERT, DELETE ON plans.budget TO ben
ben: SELECT has_table_privilege('plans.budget', 'INSERT'), has_table_privilege('plans.budget', 'TRUNCATE')
ben: INSERT INTO plans.budget VALUES (1), (2)
ben: TRUNCATE plans.budget
ben: DROP TABLE plans.budget
ana: REVOKE SELECT ON plans.budget FROM staff
ben: INSERT INTO plans.budget VALUES (3)
ben: SELECT count(*) FROM plans.budget -- hidden
ben: DELETE FROM plans.budget WHERE amount = 1 -- hidden
ana: CREATE VIEW total AS SELECT sum(amount) FROM plans.budget
ana: GRANT SELECT ON total TO ben
ben: SELECT * FROM total
ben: SELECT * FROM total, plans.budget -- hidden
ana: GRANT CREATE ON SCHEMA plans TO ben
ben: CREATE TABLE plans.other (amount int)
ana: SELECT * FROM plans.other -- hidden
operator: ALTER TABLE plans.other OWNER TO ana
ana: SELECT * FROM plans.other
ben: SELECT * FROM plans.other -- hidden

-- A statement has the rights that the earlier ones of its transaction have left.
operator: CREATE ROLE heir IN ROLE ana
operator: BEGIN
operator: ALTER ROLE heir NOINHERIT
operator: SET ROLE heir
operator: DROP TABLE plans.other -- hidden
operator: ROLLBACK
operator: BEGIN
operator: ALTER ROLE heir NOINHERIT
operator: SET ROLE heir
operator: DROP SCHEMA plans CASCADE
operator: ROLLBACK
operator: ALTER ROLE heir NOINHERIT
operator: BEGIN
operator: GRANT CREATE ON SCHEMA plans TO heir
operator: SET LOCAL ROLE heir
operator: CREATE TABLE plans.draft (amount int)
operator: ROLLBACK
operator: GRANT heir TO ben WITH ADMIN OPTION
ben: BEGIN
ben: REVOKE heir FROM ben
ben: GRANT heir TO bi
ben: ROLLBACK
operator: DROP ROLE heir

-- Removing a role
operator: DROP ROLE ana
ben: REASSIGN OWNED BY ana TO ben
ben: DROP OWNED BY ana
operator: REASSIGN OWNED BY ana TO staff
ben: SELECT sum(amount) FROM plans.budget
operator: DROP ROLE ana
operator: DROP OWNED BY ana
operator: DROP ROLE ana
bi: SET ROLE ana
operator: DROP OWNED BY staff CASCADE
ben: SELECT * FROM total
operator: DROP ROLE staff, "Mixed Case"

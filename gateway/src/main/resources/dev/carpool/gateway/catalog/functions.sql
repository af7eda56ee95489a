-- The types, functions and views of the emulated catalog, in the syntax of SystemObjects.

CREATE DOMAIN oid AS int4;
CREATE DOMAIN regprocedure AS regproc;
CREATE DOMAIN xid AS int4;
CREATE DOMAIN aclitem AS text;
CREATE DOMAIN cardinal_number AS int4;
CREATE DOMAIN character_data AS text;
CREATE DOMAIN sql_identifier AS text;
CREATE DOMAIN yes_or_no AS text;

-- Session state. CatalogQuery supplies the tables pg_session and pg_session_settings.

CREATE FUNCTION current_user() RETURN (SELECT user_name FROM pg_session);
CREATE FUNCTION session_user() RETURN coalesce((SELECT setting FROM pg_session_settings WHERE name = 'session_authorization'), current_user);
CREATE FUNCTION current_role() RETURN (SELECT user_name FROM pg_session);
CREATE FUNCTION user() RETURN (SELECT user_name FROM pg_session);
CREATE FUNCTION pg_backend_pid() RETURN (SELECT process_id FROM pg_session);
-- SignalCalls replaces these results.
CREATE FUNCTION pg_cancel_backend(target) RETURN target::int4;
CREATE FUNCTION pg_terminate_backend(target) RETURN target::int4;
CREATE FUNCTION current_setting(setting_name, is_optional DEFAULT false) RETURN coalesce(
    (SELECT setting FROM pg_session_settings WHERE lower(name) = lower(setting_name)),
    CASE WHEN NOT is_optional THEN pg_raise_error('UNDEFINED_OBJECT', 'unrecognized configuration parameter "' || setting_name || '"') END);
CREATE VIEW pg_settings AS
SELECT name, setting, NULL AS unit, '' AS category, '' AS short_desc, NULL AS extra_desc, 'user' AS context, 'string' AS vartype,
    'default' AS source, NULL AS min_val, NULL AS max_val, NULL::text[] AS enumvals, setting AS boot_val, setting AS reset_val,
    NULL AS sourcefile, NULL::int4 AS sourceline, false AS pending_restart
FROM pg_session_settings;
-- The roles are those of CatalogRoles, and the owners of the objects that the session sees.
CREATE VIEW pg_roles AS
SELECT rolname, false AS rolsuper, coalesce(inherits::bool, true) AS rolinherit,
    false AS rolcreaterole, false AS rolcreatedb, coalesce(can_login::bool, true) AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
    '********' AS rolpassword, NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig, r.oid
FROM (SELECT 10 AS oid, user_name AS rolname FROM pg_session UNION SELECT oid, name FROM pg_object WHERE class = 'regrole'
    UNION SELECT oid::int4, name FROM pg_session_roles) r LEFT JOIN pg_session_roles s ON s.name = r.rolname;
CREATE VIEW pg_auth_members AS
SELECT role_id::int4 AS roleid, member_id::int4 AS member, 10 AS grantor, is_admin::bool AS admin_option FROM pg_session_members;
CREATE VIEW "information_schema.table_privileges" AS
SELECT grantor, grantee, 'carpool' AS table_catalog, schema_name AS table_schema, table_name, privilege_name AS privilege_type,
    'NO' AS is_grantable, CASE privilege_name WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM pg_session_grants WHERE column_name = '';
CREATE VIEW "information_schema.role_table_grants" AS SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC' OR grantor = current_user;
CREATE VIEW "information_schema.column_privileges" AS
SELECT grantor, grantee, 'carpool' AS table_catalog, schema_name AS table_schema, table_name, column_name, privilege_name AS privilege_type,
    'NO' AS is_grantable
FROM pg_session_grants WHERE column_name <> '';
CREATE VIEW pg_authid AS
SELECT oid, rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls, rolconnlimit,
    NULL AS rolpassword, rolvaliduntil
FROM pg_roles;
CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, false AS usecreatedb, false AS usesuper, false AS userepl,
    false AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles WHERE rolcanlogin;

CREATE FUNCTION version() RETURN 'PostgreSQL 15.0 (Carpool), 64-bit';
CREATE FUNCTION current_schemas(has_implicit) RETURN CASE WHEN has_implicit THEN ARRAY['pg_catalog'] ELSE '{}'::text[] END
    || (SELECT array_agg(name ORDER BY oid) FROM pg_object WHERE class = 'search_path');
CREATE FUNCTION current_schema() RETURN (SELECT name FROM pg_object WHERE class = 'search_path' AND oid = 0);
CREATE FUNCTION pg_client_encoding() RETURN 'UTF8';
CREATE FUNCTION pg_encoding_to_char(encoding_id) RETURN 'UTF8';
CREATE FUNCTION getdatabaseencoding() RETURN 'UTF8';
CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION pg_advisory_unlock_all() RETURN '';
CREATE FUNCTION pg_my_temp_schema() RETURN 0;
CREATE FUNCTION pg_is_other_temp_schema(object_id) RETURN false;

-- Names and object ids. A target is a name, or the digits of an id.

CREATE FUNCTION pg_find_object(object_class, target) RETURN pg_find_name(object_class, pg_parse_object_name(object_class, target::text));
CREATE FUNCTION pg_find_name(object_class, object_name) RETURN (
    SELECT min(lpad(oid::text, 10, '0') || ':' || name) FROM pg_object
    WHERE class = object_class AND object_name IN (oid::text, name, definition));
-- A cast to regclass and its kin calls this function. PostgreSQL has many functions and catalog relations that are missing here.
CREATE FUNCTION pg_resolve_object(object_class, target) RETURN coalesce(
    pg_find_object(object_class, target),
    CASE WHEN target ~ '^\d+$' OR (object_class <> 'regproc' AND target !~* '^("?pg_catalog"?\.)?"?pg_(?!temp"?\.|catalog"?\.)') THEN target END);
CREATE FUNCTION to_regclass(target) RETURN left(pg_find_object('regclass', target), 10)::int4::regclass;
CREATE FUNCTION to_regtype(target) RETURN left(pg_find_object('regtype', target), 10)::int4::regtype;
CREATE FUNCTION to_regnamespace(target) RETURN left(pg_find_object('regnamespace', target), 10)::int4::regnamespace;
CREATE FUNCTION pg_get_name(object_class, object_id) RETURN (SELECT name FROM pg_object WHERE class = object_class AND oid = object_id::oid);
CREATE FUNCTION pg_get_definition(object_class, object_id) RETURN (
    SELECT definition FROM pg_object WHERE class = object_class AND oid = object_id::oid);
CREATE FUNCTION format_type(type_id, modifier) RETURN regexp_replace(CASE
    WHEN modifier < 0 AND type_id::oid = 1042 THEN 'bpchar'
    WHEN modifier < 0 AND type_id::oid = 1014 THEN 'bpchar[]'
    ELSE pg_get_name('regtype', type_id) END, '( with(?:out)? time zone)?(\[\])?$', CASE
    WHEN coalesce(modifier, -1) < 0 THEN ''
    WHEN type_id::oid IN (1083, 1183, 1114, 1115, 1184, 1185, 1186, 1187) THEN '(' || (modifier & 65535) || ')'
    WHEN type_id::oid IN (1700, 1231) THEN '(' || ((modifier - 4) >> 16) || ',' || ((modifier - 4) & 65535) || ')'
    ELSE '(' || (modifier - 4) || ')' END || '\1\2');
CREATE FUNCTION pg_get_userbyid(role_id) RETURN coalesce(
    pg_get_name('regrole', role_id), (SELECT min(name) FROM pg_session_roles WHERE oid::int4 = role_id::oid), current_user);
CREATE FUNCTION pg_get_constraintdef(object_id, is_pretty DEFAULT false) RETURN pg_get_definition('constraint', object_id);
CREATE FUNCTION pg_get_viewdef(target, is_pretty DEFAULT false) RETURN pg_get_definition('view', target::regclass);
CREATE FUNCTION pg_get_indexdef(object_id, column_number DEFAULT 0, is_pretty DEFAULT false)
RETURN pg_get_definition(column_number::text, object_id);
CREATE FUNCTION col_description(object_id, column_number) RETURN (
    SELECT min(description) FROM pg_description WHERE objoid = object_id::oid AND objsubid = column_number);
CREATE FUNCTION obj_description(object_id, catalog_name DEFAULT NULL) RETURN col_description(object_id, 0);
-- The name of a relation that the search path does not find is qualified, like its definition.
CREATE FUNCTION pg_table_is_visible(object_id)
RETURN object_id::oid NOT IN (SELECT oid FROM pg_object WHERE class = 'regclass' AND name = definition);
CREATE FUNCTION pg_type_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_function_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_collation_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_conversion_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_opclass_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_operator_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_opfamily_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_statistics_obj_is_visible(object_id) RETURN true;
CREATE FUNCTION pg_relation_is_publishable(object_id) RETURN false;

-- The catalog lists only what the user can read. The last argument of each function is the privilege.

CREATE FUNCTION pg_is_read_privilege(privilege) RETURN privilege ~* 'select|usage|connect';
CREATE FUNCTION pg_find_relation(target) RETURN left(pg_find_object('regclass', target), 10)::oid;
CREATE FUNCTION pg_is_system_relation(target) RETURN target ~* '^"?(pg_|information_schema"?\.)' AND target !~* '^"?pg_temp"?\.';
-- The privileges of other users are unknown.
CREATE FUNCTION pg_has_access(role_name, privilege, is_listed) RETURN CASE
    WHEN role_name IS NULL OR role_name IN (current_user, '10') THEN pg_is_read_privilege(privilege) AND is_listed END;
CREATE FUNCTION pg_has_relation(target) RETURN pg_is_system_relation(target) OR pg_find_relation(target) IS NOT NULL;
CREATE FUNCTION pg_has_column(target, column_name) RETURN pg_is_system_relation(target) OR EXISTS (
    SELECT 1 FROM pg_attribute WHERE attrelid = pg_find_relation(target) AND column_name IN (attname, attnum::text));
CREATE FUNCTION pg_can_write(target, privilege) RETURN EXISTS (
    SELECT 1 FROM pg_session_writes w JOIN pg_namespace n ON n.nspname = w.schema_name
        JOIN pg_class r ON r.relnamespace = n.oid AND r.relname = w.table_name
    WHERE r.oid = pg_find_relation(target) AND strpos(upper(privilege), w.privilege_name) > 0);
CREATE FUNCTION has_table_privilege(a, b, c DEFAULT NULL) RETURN pg_has_access(
    CASE WHEN c::text IS NOT NULL THEN a::text END, coalesce(c::text, b::text),
    pg_has_relation(CASE WHEN c::text IS NULL THEN a::text ELSE b::text END))
    OR ((c::text IS NULL OR a::text IN (current_user, '10'))
        AND pg_can_write(CASE WHEN c::text IS NULL THEN a::text ELSE b::text END, coalesce(c::text, b::text)));
CREATE FUNCTION has_any_column_privilege(a, b, c DEFAULT NULL) RETURN has_table_privilege(a, b, c);
CREATE FUNCTION has_column_privilege(a, b, c, d DEFAULT NULL) RETURN pg_has_access(
    CASE WHEN d::text IS NOT NULL THEN a::text END, coalesce(d::text, c::text),
    pg_has_column(CASE WHEN d::text IS NULL THEN a::text ELSE b::text END, CASE WHEN d::text IS NULL THEN b::text ELSE c::text END));
CREATE FUNCTION has_schema_privilege(a, b, c DEFAULT NULL) RETURN pg_is_read_privilege(coalesce(c::text, b::text));
CREATE FUNCTION has_database_privilege(a, b, c DEFAULT NULL) RETURN pg_is_read_privilege(coalesce(c::text, b::text));
CREATE FUNCTION has_sequence_privilege(a, b, c DEFAULT NULL) RETURN pg_is_read_privilege(coalesce(c::text, b::text));
CREATE FUNCTION has_function_privilege(a, b, c DEFAULT NULL) RETURN pg_is_read_privilege(coalesce(c::text, b::text));
CREATE FUNCTION has_tablespace_privilege(a, b, c DEFAULT NULL) RETURN pg_is_read_privilege(coalesce(c::text, b::text));
CREATE FUNCTION pg_to_role_name(target) RETURN coalesce((SELECT min(name) FROM pg_session_roles WHERE oid = target), target);
CREATE FUNCTION pg_is_member(member_target, role_target, privilege) RETURN member_target = role_target OR EXISTS (
    SELECT 1 FROM pg_session_memberships
    WHERE member_name = member_target AND role_name = role_target AND (is_inherited::bool OR privilege ~* 'member'));
CREATE FUNCTION pg_has_role(a, b, c DEFAULT NULL) RETURN pg_is_member(
    CASE WHEN c::text IS NULL THEN current_user ELSE pg_to_role_name(a::text) END,
    pg_to_role_name(CASE WHEN c::text IS NULL THEN a::text ELSE b::text END), coalesce(c::text, b::text));

-- Properties that no object has, or that the coordinator does not know.

CREATE FUNCTION shobj_description(object_id, catalog_name DEFAULT NULL) RETURN NULL;
CREATE FUNCTION pg_get_expr(tree, object_id, is_pretty DEFAULT false) RETURN NULL;
CREATE FUNCTION pg_get_triggerdef(object_id, is_pretty DEFAULT false) RETURN NULL;
CREATE FUNCTION pg_get_ruledef(object_id, is_pretty DEFAULT false) RETURN NULL;
CREATE FUNCTION pg_get_serial_sequence(table_name, column_name) RETURN NULL;
CREATE FUNCTION pg_get_partkeydef(object_id) RETURN NULL;
CREATE FUNCTION pg_get_statisticsobjdef_columns(object_id) RETURN NULL;
CREATE FUNCTION pg_get_function_result(object_id) RETURN NULL;
CREATE FUNCTION pg_get_function_arguments(object_id) RETURN NULL;
CREATE FUNCTION pg_get_function_identity_arguments(object_id) RETURN NULL;
CREATE FUNCTION pg_get_function_sqlbody(object_id) RETURN NULL;
CREATE FUNCTION pg_get_functiondef(object_id) RETURN NULL;
CREATE FUNCTION pg_tablespace_location(object_id) RETURN '';
CREATE FUNCTION pg_stat_get_numscans(object_id) RETURN NULL::int8;
CREATE FUNCTION pg_table_size(object_id) RETURN NULL::int8;
CREATE FUNCTION pg_indexes_size(object_id) RETURN NULL::int8;
CREATE FUNCTION pg_relation_size(object_id, fork DEFAULT NULL) RETURN NULL::int8;
CREATE FUNCTION pg_total_relation_size(object_id) RETURN NULL::int8;
CREATE FUNCTION pg_database_size(object_id) RETURN NULL::int8;
CREATE FUNCTION pg_tablespace_size(object_id) RETURN NULL::int8;
CREATE FUNCTION pg_postmaster_start_time() RETURN NULL::timestamptz;
CREATE FUNCTION pg_conf_load_time() RETURN NULL::timestamptz;
CREATE FUNCTION inet_server_addr() RETURN NULL;
CREATE FUNCTION inet_client_addr() RETURN NULL;
CREATE FUNCTION inet_server_port() RETURN NULL::int4;
CREATE FUNCTION inet_client_port() RETURN NULL::int4;
CREATE FUNCTION pg_size_pretty(byte_count) RETURN CASE
    WHEN abs(byte_count) < 10240 THEN byte_count || ' bytes'
    ELSE (SELECT round(byte_count / 1024.0 ^ exponent) || ' ' || unit
        FROM unnest(ARRAY['kB', 'MB', 'GB', 'TB', 'PB']) WITH ORDINALITY u(unit, exponent)
        WHERE abs(round(byte_count / 1024.0 ^ exponent)) < 10240 OR unit = 'PB' ORDER BY exponent LIMIT 1) END;

-- pgjdbc asks for the keywords that are not in the SQL standard.
CREATE VIEW "pg_get_keywords()" AS
SELECT unnest(ARRAY['analyse', 'analyze', 'concurrently', 'do', 'freeze', 'ilike', 'isnull', 'limit', 'notnull', 'offset',
    'returning', 'variadic', 'verbose']) AS word, 'R' AS catcode;

CREATE FUNCTION parse_ident(name) RETURN string_to_array(replace(name, '"', ''), '.');
-- The record of an element x and its number n is an array here. The field selection (r).x is the call x(r).
CREATE FUNCTION "information_schema._pg_expandarray"(elements) RETURN ARRAY[unnest(elements), generate_series(1, cardinality(elements))];
CREATE FUNCTION x(pair) RETURN pair[1];
CREATE FUNCTION n(pair) RETURN pair[2];

-- Views over the user's relations.

CREATE VIEW pg_tables AS
SELECT pg_get_name('regnamespace', relnamespace) AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner, NULL AS tablespace,
    relhasindex AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_class WHERE relkind = 'r';
CREATE VIEW pg_indexes AS
SELECT pg_get_name('regnamespace', t.relnamespace) AS schemaname, t.relname AS tablename, i.relname AS indexname, NULL AS tablespace,
    pg_get_indexdef(i.oid) AS indexdef
FROM pg_index JOIN pg_class t ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;
CREATE VIEW pg_views AS
SELECT pg_get_name('regnamespace', relnamespace) AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner, pg_get_viewdef(oid) AS definition
FROM pg_class WHERE relkind = 'v';
CREATE VIEW "information_schema.schemata" AS
SELECT 'carpool' AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner, NULL AS default_character_set_catalog,
    NULL AS default_character_set_schema, NULL AS default_character_set_name, NULL AS sql_path
FROM pg_namespace;
CREATE VIEW "information_schema.views" AS
SELECT 'carpool' AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition,
    'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into, 'NO' AS is_trigger_updatable,
    'NO' AS is_trigger_deletable, 'NO' AS is_trigger_insertable_into
FROM pg_views;

-- The contents and functions of the emulated catalog. It runs after CatalogLoader has inserted the types and the user's
-- tables. A macro here takes precedence over a DuckDB function of the same name.

INSERT INTO pg_namespace (oid, nspname, nspowner)
VALUES (11, 'pg_catalog', 10), (2200, 'public', 10), (13000, 'information_schema', 10);
INSERT INTO pg_am (oid, amname, amtype) VALUES (2, 'heap', 't'), (403, 'btree', 'i');
INSERT INTO pg_tablespace (oid, spcname, spcowner) VALUES (1663, 'pg_default', 10);
INSERT INTO pg_database (oid, datname, datdba, encoding, datlocprovider, datallowconn, datconnlimit, dattablespace, datcollate, datctype)
VALUES (16383, 'carpool', 10, 6, 'c', true, -1, 1663, 'C', 'C');
-- Drivers recognize array types by their input and receive functions.
INSERT INTO pg_proc (oid, proname, pronamespace, proowner, prokind)
VALUES (46, 'textin', 11, 10, 'f'), (750, 'array_in', 11, 10, 'f'), (2400, 'array_recv', 11, 10, 'f'), (2414, 'textrecv', 11, 10, 'f');

-- Session state. CatalogDatabase sets the variables before each query.

CREATE MACRO "current_user"() AS getvariable('user_name');
CREATE MACRO "session_user"() AS getvariable('user_name');
CREATE MACRO "current_role"() AS getvariable('user_name');
CREATE MACRO "user"() AS getvariable('user_name');
CREATE MACRO pg_backend_pid() AS getvariable('process_id');
CREATE MACRO current_setting(setting_name) AS coalesce(
        getvariable('settings')[lower(setting_name)],
        error('42704: unrecognized configuration parameter "' || setting_name || '"')),
    (setting_name, is_optional) AS getvariable('settings')[lower(setting_name)];
CREATE VIEW pg_settings AS
SELECT unnest(map_keys(getvariable('settings'))) AS name, unnest(map_values(getvariable('settings'))) AS setting,
    NULL::text AS unit, '' AS category, '' AS short_desc, 'user' AS context, 'string' AS vartype, 'default' AS source,
    setting AS boot_val, setting AS reset_val;
CREATE VIEW pg_roles AS
SELECT 10::uint32 AS oid, getvariable('user_name') AS rolname, false AS rolsuper, true AS rolinherit,
    false AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
    '********' AS rolpassword, NULL::timestamp AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig;
CREATE VIEW pg_authid AS SELECT * FROM pg_roles;
CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, false AS usecreatedb, false AS usesuper, false AS userepl,
    false AS usebypassrls, rolpassword AS passwd, rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles;

CREATE MACRO version() AS 'PostgreSQL 15.0 (Carpool), 64-bit';
CREATE MACRO current_database() AS 'carpool';
CREATE MACRO "current_catalog"() AS 'carpool';
CREATE MACRO "current_schema"() AS 'public';
CREATE MACRO current_schemas(has_implicit) AS CASE WHEN has_implicit THEN ['pg_catalog', 'public'] ELSE ['public'] END;
CREATE MACRO pg_client_encoding() AS 'UTF8';
CREATE MACRO pg_encoding_to_char(encoding_id) AS 'UTF8';
CREATE MACRO getdatabaseencoding() AS 'UTF8';
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_advisory_unlock_all() AS '';
CREATE MACRO pg_my_temp_schema() AS 0::uint32;
CREATE MACRO pg_is_other_temp_schema(object_id) AS false;

-- Names and object ids. A cast to regclass and its kin turns a name into an id, and an id into a name.

CREATE MACRO strip_schema(name) AS replace(regexp_replace(name, '^"?(public|pg_catalog)"?\.', ''), '"', '');
CREATE MACRO to_regclass(name) AS get_relation_ids()[strip_schema(name)];
CREATE MACRO to_regtype(name) AS get_type_ids()[strip_schema(name)];
CREATE MACRO regclass(name VARCHAR) AS coalesce(
        try_cast(name AS uint32),
        to_regclass(name),
        CASE WHEN NOT starts_with(strip_schema(name), 'pg_') THEN error('42P01: relation "' || name || '" does not exist') END),
    (object_id BIGINT) AS get_relation_names()[object_id::uint32];
CREATE MACRO regtype(name VARCHAR) AS coalesce(try_cast(name AS uint32), to_regtype(name)),
    (object_id BIGINT) AS get_type_names()[object_id::uint32];
CREATE MACRO regproc(name VARCHAR) AS MAP {'array_in': 750, 'array_recv': 2400}[strip_schema(name)],
    (object_id BIGINT) AS object_id;
CREATE MACRO regnamespace(name VARCHAR) AS MAP {'pg_catalog': 11, 'public': 2200, 'information_schema': 13000}[name],
    (object_id BIGINT) AS MAP {11: 'pg_catalog', 2200: 'public', 13000: 'information_schema', 16382: 'pg_temp'}[object_id::int4];
CREATE MACRO format_type(type_id, modifier) AS get_type_names()[type_id::uint32] || CASE
    WHEN coalesce(modifier, -1) < 0 THEN ''
    WHEN type_id = 1700 THEN '(' || ((modifier - 4) >> 16) || ',' || ((modifier - 4) & 65535) || ')'
    ELSE '(' || (modifier - 4) || ')' END;
CREATE MACRO pg_get_userbyid(role_id) AS coalesce(get_role_names()[role_id::uint32], getvariable('user_name'));
CREATE MACRO pg_get_constraintdef(object_id) AS get_definitions()[object_id::uint32],
    (object_id, is_pretty) AS get_definitions()[object_id::uint32];
CREATE MACRO pg_get_viewdef(target) AS get_definitions()[regclass(target::text)],
    (target, is_pretty) AS get_definitions()[regclass(target::text)];
CREATE MACRO pg_get_indexdef(object_id) AS get_definitions()[object_id::uint32],
    (object_id, column_number, is_pretty) AS CASE WHEN column_number = 0 THEN get_definitions()[object_id::uint32]
        ELSE get_key_columns()[object_id::uint32 || '.' || column_number] END;
CREATE MACRO pg_table_is_visible(object_id) AS true;
CREATE MACRO pg_type_is_visible(object_id) AS true;
CREATE MACRO pg_function_is_visible(object_id) AS true;
CREATE MACRO pg_collation_is_visible(object_id) AS true;
CREATE MACRO pg_relation_is_publishable(object_id) AS false;

-- The catalog lists only what the user can read.

CREATE MACRO is_read_privilege(privilege) AS regexp_matches(privilege, '(?i)select|usage|connect');
CREATE MACRO has_table_privilege(target, privilege) AS is_read_privilege(privilege),
    (grantee, target, privilege) AS is_read_privilege(privilege);
CREATE MACRO has_any_column_privilege(target, privilege) AS is_read_privilege(privilege),
    (grantee, target, privilege) AS is_read_privilege(privilege);
CREATE MACRO has_column_privilege(target, target_column, privilege) AS is_read_privilege(privilege),
    (grantee, target, target_column, privilege) AS is_read_privilege(privilege);
CREATE MACRO has_schema_privilege(target, privilege) AS is_read_privilege(privilege),
    (grantee, target, privilege) AS is_read_privilege(privilege);
CREATE MACRO has_database_privilege(target, privilege) AS is_read_privilege(privilege),
    (grantee, target, privilege) AS is_read_privilege(privilege);

-- Properties that no object has, or that the coordinator does not know.

CREATE MACRO obj_description(object_id) AS NULL::text, (object_id, catalog_name) AS NULL::text;
CREATE MACRO shobj_description(object_id, catalog_name) AS NULL::text;
CREATE MACRO col_description(object_id, column_number) AS NULL::text;
CREATE MACRO pg_get_expr(tree, object_id) AS NULL::text, (tree, object_id, is_pretty) AS NULL::text;
CREATE MACRO pg_get_triggerdef(object_id) AS NULL::text, (object_id, is_pretty) AS NULL::text;
CREATE MACRO pg_get_ruledef(object_id) AS NULL::text, (object_id, is_pretty) AS NULL::text;
CREATE MACRO pg_stat_get_numscans(object_id) AS NULL::int8;
CREATE MACRO pg_get_partkeydef(object_id) AS NULL::text;
CREATE MACRO pg_get_serial_sequence(table_name, column_name) AS NULL::text;
CREATE MACRO pg_get_statisticsobjdef_columns(object_id) AS NULL::text;
CREATE MACRO pg_get_function_result(object_id) AS NULL::text;
CREATE MACRO pg_get_function_arguments(object_id) AS NULL::text;
CREATE MACRO pg_get_function_identity_arguments(object_id) AS NULL::text;
CREATE MACRO pg_tablespace_location(object_id) AS '';
CREATE MACRO pg_table_size(object_id) AS NULL::int8;
CREATE MACRO pg_relation_size(object_id) AS NULL::int8;
CREATE MACRO pg_total_relation_size(object_id) AS NULL::int8;
CREATE MACRO pg_database_size(object_id) AS NULL::int8;
CREATE MACRO pg_size_pretty(byte_count) AS byte_count || ' bytes';

-- pgjdbc asks for the keywords that are not in the SQL standard.
CREATE MACRO pg_get_keywords() AS TABLE
SELECT unnest(['analyse', 'analyze', 'concurrently', 'do', 'freeze', 'ilike', 'isnull', 'limit', 'notnull', 'offset',
    'returning', 'variadic', 'verbose']) AS word, 'R' AS catcode;

-- PostgreSQL functions that DuckDB lacks or defines differently.

-- DuckDB turns the ~ operator into regexp_full_match.
CREATE MACRO regexp_full_match(subject, pattern) AS regexp_matches(subject, pattern);
CREATE MACRO "~*"(subject, pattern) AS regexp_matches(subject, pattern, 'i');
CREATE MACRO "!~*"(subject, pattern) AS NOT regexp_matches(subject, pattern, 'i');
-- CatalogTranslator writes these operators for = ANY and <> ALL.
CREATE MACRO "=@"(element, elements) AS list_contains(elements::text[], element::text);
CREATE MACRO "!=@"(element, elements) AS NOT list_contains(elements::text[], element::text);
CREATE MACRO quote_ident(name) AS
    CASE WHEN regexp_matches(name, '^[a-z_][a-z0-9_]*$') THEN name ELSE '"' || replace(name, '"', '""') || '"' END;
CREATE MACRO parse_ident(name) AS string_split(replace(name, '"', ''), '.');
CREATE MACRO array_lower(elements, dimension) AS CASE WHEN len(elements) > 0 THEN 1 END;
CREATE MACRO array_upper(elements, dimension) AS nullif(len(elements), 0)::int4;
CREATE MACRO standard_schema._pg_expandarray(elements) AS
    unnest(list_transform(elements, lambda element, number: {'x': element, 'n': number::int4}));

-- Views over the user's tables.

CREATE VIEW pg_tables AS
SELECT regnamespace(relnamespace) AS schemaname, relname AS tablename, getvariable('user_name') AS tableowner, NULL::text AS "tablespace",
    relhasindex AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_class WHERE relkind = 'r';
CREATE VIEW pg_indexes AS
SELECT 'public' AS schemaname, regclass(indrelid) AS tablename, regclass(indexrelid) AS indexname,
    NULL::text AS "tablespace", pg_get_indexdef(indexrelid) AS indexdef
FROM pg_index;

INSERT INTO standard_schema.schemata (catalog_name, schema_name) SELECT 'carpool', nspname FROM pg_namespace;
INSERT INTO standard_schema.character_sets (character_set_name, character_repertoire, form_of_use) VALUES ('UTF8', 'UCS', 'UTF8');
INSERT INTO standard_schema.tables (table_catalog, table_schema, table_name, table_type, is_insertable_into, is_typed)
SELECT 'carpool', regnamespace(relnamespace), relname,
    CASE WHEN relkind = 'v' THEN 'VIEW' WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END, 'NO', 'NO'
FROM pg_class WHERE relkind <> 'i';
INSERT INTO pg_views SELECT 'public', relname, pg_get_userbyid(relowner), pg_get_viewdef(oid) FROM pg_class WHERE relkind = 'v';
INSERT INTO standard_schema.views SELECT 'carpool', 'public', viewname, definition, 'NONE', 'NO', 'NO', 'NO', 'NO', 'NO' FROM pg_views;
INSERT INTO standard_schema.columns BY NAME
SELECT 'carpool' AS table_catalog, regnamespace(relnamespace) AS table_schema, relname AS table_name, attname AS column_name,
    attnum AS ordinal_position, if(attnotnull, 'NO', 'YES') AS is_nullable, format_type(atttypid, -1) AS data_type,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(atttypmod, -1) - 4 END AS character_maximum_length,
    CASE typname WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) >> 16 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        ELSE if(typcategory = 'N', typlen * 8, NULL) END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) & 65535 WHEN typname LIKE 'int_' THEN 0 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN 6 END AS datetime_precision,
    'carpool' AS udt_catalog, 'pg_catalog' AS udt_schema, typname AS udt_name, 'NO' AS is_identity,
    'NEVER' AS is_generated, 'NO' AS is_updatable
FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid JOIN pg_type ON pg_type.oid = atttypid
WHERE relkind <> 'i'
ORDER BY attrelid, attnum;
INSERT INTO standard_schema.table_constraints
SELECT 'carpool', 'public', conname, 'carpool', 'public', regclass(conrelid), 'PRIMARY KEY', 'NO', 'NO', 'YES', NULL
FROM pg_constraint;
INSERT INTO standard_schema.key_column_usage
SELECT 'carpool', 'public', conname, 'carpool', 'public', regclass(conrelid), attname, attnum, NULL
FROM pg_constraint JOIN pg_attribute ON attrelid = conindid;
INSERT INTO standard_schema.constraint_column_usage
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM standard_schema.key_column_usage;

-- DuckDB SQL that completes the emulated catalog, after CatalogLoader has inserted the types and the user's relations.

INSERT INTO pg_namespace (oid, nspname, nspowner)
VALUES (11, 'pg_catalog', 10), (2200, 'public', 10), (13000, 'information_schema', 10);
INSERT INTO pg_collation (oid, collname, collnamespace, collowner, collprovider, collisdeterministic, collencoding, collcollate, collctype)
VALUES (100, 'default', 11, 10, 'd', true, -1, NULL, NULL), (950, 'C', 11, 10, 'c', true, -1, 'C', 'C');
INSERT INTO pg_tablespace (oid, spcname, spcowner) VALUES (1663, 'pg_default', 10);
INSERT INTO pg_database (oid, datname, datdba, encoding, datlocprovider, datallowconn, datconnlimit, dattablespace, datcollate, datctype)
VALUES (16383, 'carpool', 10, 6, 'c', true, -1, 1663, 'C', 'C');

INSERT INTO pg_object VALUES ('regclass', 1259, 'pg_class', 'pg_catalog.pg_class'),
    ('regclass', 2615, 'pg_namespace', 'pg_catalog.pg_namespace'), ('regclass', 2618, 'pg_rewrite', 'pg_catalog.pg_rewrite');
INSERT INTO pg_object SELECT 'regnamespace', oid, nspname, NULL FROM pg_namespace;
INSERT INTO pg_object SELECT 'regproc', oid, proname, NULL FROM pg_proc;

CREATE MACRO get_name(object_class, object_id) AS (SELECT o.name FROM pg_object o WHERE o.class = object_class AND o.oid = object_id);

INSERT INTO "information_schema.character_sets" VALUES (NULL, NULL, 'UTF8', 'UCS', 'UTF8', 'carpool', 'pg_catalog', 'ucs_basic');
INSERT INTO "information_schema.tables" (table_catalog, table_schema, table_name, table_type, is_insertable_into, is_typed)
SELECT 'carpool', get_name('regnamespace', relnamespace), relname,
    CASE WHEN relkind = 'v' THEN 'VIEW' WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END, 'NO', 'NO'
FROM pg_class WHERE relkind <> 'i';
-- As a table, this relation would need several times the memory of pg_attribute.
ALTER TABLE "information_schema.columns" RENAME TO empty_columns;
CREATE VIEW "information_schema.columns" AS FROM empty_columns UNION ALL BY NAME (
SELECT 'carpool' AS table_catalog, get_name('regnamespace', relnamespace) AS table_schema, relname AS table_name, attname AS column_name,
    attnum AS ordinal_position, if(attnotnull, 'NO', 'YES') AS is_nullable,
    CASE typcategory WHEN 'A' THEN 'ARRAY' WHEN 'E' THEN 'USER-DEFINED' ELSE get_name('regtype', atttypid) END AS data_type,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(atttypmod, -1) - 4 END AS character_maximum_length,
    CASE WHEN typname IN ('text', 'varchar', 'bpchar') THEN if(atttypmod < 0, 1 << 30, (atttypmod - 4) * 4) END AS character_octet_length,
    CASE typname WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) >> 16 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
        ELSE if(typcategory = 'N', typlen * 8, NULL) END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typcategory = 'N' THEN 2 END AS numeric_precision_radix,
    CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) & 65535 WHEN typname LIKE 'int_' THEN 0 END AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN if(atttypmod < 0, 6, atttypmod & 65535) END AS datetime_precision,
    'carpool' AS udt_catalog, get_name('regnamespace', typnamespace) AS udt_schema, typname AS udt_name, 'NO' AS is_identity,
    attnum::VARCHAR AS dtd_identifier, 'NO' AS is_self_referencing, 'NO' AS identity_cycle, 'NEVER' AS is_generated, 'NO' AS is_updatable
FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid JOIN pg_type ON pg_type.oid = atttypid
WHERE relkind <> 'i'
ORDER BY attrelid, attnum);
INSERT INTO "information_schema.table_constraints"
SELECT 'carpool', nspname, conname, 'carpool', nspname, relname, 'PRIMARY KEY', 'NO', 'NO', 'YES', NULL
FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid JOIN pg_namespace ON pg_namespace.oid = connamespace;
INSERT INTO "information_schema.key_column_usage"
SELECT 'carpool', nspname, conname, 'carpool', nspname, relname, attname, attnum, NULL
FROM pg_constraint JOIN pg_class ON pg_class.oid = conrelid JOIN pg_namespace ON pg_namespace.oid = connamespace
    JOIN pg_attribute ON attrelid = conindid
ORDER BY relname, attnum;
INSERT INTO "information_schema.constraint_column_usage"
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM "information_schema.key_column_usage";

-- Returns a SourceCatalog as JSON. The parameters are the publication's name and the declared tables.
-- It is one statement, so its snapshot tells which transactions' DDL it has seen.
WITH server AS (
    SELECT current_setting('server_version_num')::int >= 180000 AS can_publish_generated
), publication AS (
    SELECT xmin, * FROM pg_publication WHERE pubname = ?
), search_path AS MATERIALIZED (
    -- Name resolution and current_schemas skip a schema without USAGE, and would find another table or none.
    SELECT position, CASE WHEN entry[1] IN ('$user', '"$user"') THEN current_user::text
                          WHEN entry[1] LIKE '"%' THEN replace(substr(entry[1], 2, length(entry[1]) - 2), '""', '"')
                          ELSE lower(entry[1]) END AS namespace
    FROM regexp_matches(current_setting('search_path'), '(("[^"]*")+|[^,\s]+)', 'g') WITH ORDINALITY AS m (entry, position)
), declared AS MATERIALIZED (
    SELECT * FROM json_to_recordset(?::json) AS d (name text, namespace text, column_names text[], known_columns json)
), found AS (
    SELECT DISTINCT ON (d.name) d.name, d.column_names, d.known_columns,
           c.oid, c.relkind, c.relpersistence, c.relreplident, c.reltuples, c.relnamespace, n.nspname
    FROM declared d
    JOIN pg_class c ON c.relname = d.name::name AND c.relkind NOT IN ('i', 'I', 'c')
    JOIN pg_namespace n ON n.oid = c.relnamespace
    LEFT JOIN search_path p ON p.namespace = n.nspname::text
    WHERE n.nspname = coalesce(d.namespace, p.namespace)::name
    ORDER BY d.name, p.position
), published AS MATERIALIZED (
    -- The view pg_publication_tables has the same rows, but PostgreSQL 18 locks each published table for it.
    SELECT t.oid AS table_oid, ARRAY(
               SELECT attname::text FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped AND coalesce(
                   attnum = ANY (r.prattrs), attgenerated = '' OR attgenerated::text = to_jsonb(p) ->> 'pubgencols')) AS attnames
    FROM found t CROSS JOIN publication p CROSS JOIN LATERAL (
        WITH RECURSIVE ancestors (oid) AS (
            SELECT t.oid
            UNION ALL
            SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid JOIN pg_partitioned_table ON partrelid = inhparent)
        SELECT bool_and(a.oid = t.oid) AS is_topmost, bool_or(a.oid = t.oid AND has_namespace) AS is_unfiltered
        FROM ancestors a, LATERAL (SELECT puballtables OR EXISTS (
            SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid
            AND pnnspid = (SELECT relnamespace FROM pg_class c WHERE c.oid = a.oid))) n (has_namespace)
        WHERE has_namespace OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = a.oid)
        HAVING count(*) > 0) members
    LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = t.oid AND NOT is_unfiltered
    WHERE pubinsert AND pubupdate AND pubdelete AND pubtruncate AND prqual IS NULL AND t.relpersistence = 'p'
      AND CASE WHEN pubviaroot THEN is_topmost AND t.relkind IN ('r', 'p') ELSE t.relkind = 'r' END
), tables AS (
    SELECT t.name, t.oid::bigint, t.oid::regclass::text AS sql_name, quote_ident(t.nspname) AS sql_namespace,
           greatest(t.reltuples, 0)::bigint AS row_estimate,
           t.relkind = 'p' AS is_partitioned,
           t.relpersistence = 'u' AS is_unlogged,
           t.relreplident AS replica_identity,
           has_schema_privilege(t.relnamespace, 'USAGE') AS has_usage,
           has_table_privilege(t.oid, 'SELECT') AND NOT row_security_active(t.oid) AS is_readable,
           coalesce(b.attnames @> coalesce(columns.names, '{}'), false) AS is_published,
           EXISTS (SELECT FROM publication p WHERE to_jsonb(p) ->> 'pubgencols' = 'n') AS omits_generated_columns,
           ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = t.oid AND attnum = ANY (k.conkey) ORDER BY attnum) AS key_names,
           -- A publication of a schema omits a table for as long as the table is in another schema, and one of an ancestor
           -- for as long as it is detached.
           concat_ws('/', t.oid, k.oid, (
               WITH RECURSIVE lineage (oid, attachment, depth) AS (
                   SELECT t.oid, NULL::text, 0
                   UNION ALL
                   SELECT inhparent, i.xmin::text, depth + 1
                   FROM lineage JOIN pg_inherits i ON inhrelid = oid JOIN pg_partitioned_table ON partrelid = inhparent
               ), memberships AS (
                   SELECT attachment, depth, coalesce(
                       (SELECT oid::text FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = l.oid),
                       (SELECT s.oid || '/' || d.xmin FROM pg_publication_namespace s, pg_depend d
                        WHERE pnpubid = p.oid AND pnnspid = refobjid AND classid = 'pg_class'::regclass
                          AND objid = l.oid AND refclassid = 'pg_namespace'::regclass)) AS membership
                   FROM lineage l, publication p)
               SELECT concat_ws('/', p.oid, p.xmin, (
                   SELECT string_agg(concat_ws('/', attachment, membership), '/' ORDER BY depth) FROM memberships
                   WHERE depth <= (SELECT min(depth) FROM memberships WHERE membership IS NOT NULL)))
               FROM publication p)) AS identity,
           coalesce(columns.by_name, '{}') AS columns,
           coalesce(leaves.by_oid, '{}') AS leaves,
           coalesce(leaves.detaching_oids, '{}') AS detaching_oids
    FROM found t
    LEFT JOIN published b ON table_oid = t.oid
    LEFT JOIN pg_constraint k ON conrelid = t.oid AND contype = 'p' AND NOT condeferrable,
    LATERAL (
        SELECT array_agg(attname::text) FILTER (WHERE attgenerated = '') AS names,
               json_object_agg(attname, json_build_object(
                   'category', (SELECT typcategory FROM pg_type WHERE oid = atttypid),
                   'base_type', types.base_type,
                   'element_type', types.element_type,
                   'has_enum_elements', types.has_enum_elements,
                   'scale', information_schema._pg_numeric_scale(atttypid, atttypmod),
                   'generation', generation.definition,
                   'function_versions', coalesce(generation.function_versions, ''),
                   'has_partition_expressions', coalesce(generation.has_partition_expressions, false),
                   'min_tuple_index', (SELECT count(*) FROM pg_attribute e WHERE e.attrelid = t.oid
                                       AND e.attnum BETWEEN 1 AND a.attnum - 1 AND e.attname::text = ANY (b.attnames) AND e.attgenerated = ''),
                   'max_tuple_index', (SELECT count(*) FROM pg_attribute e, server WHERE e.attrelid = t.oid
                                       AND e.attnum BETWEEN 1 AND a.attnum - 1 AND e.attname::text = ANY (b.attnames)
                                       AND (e.attgenerated = '' OR can_publish_generated)),
                   'drop_xids', ARRAY(SELECT e.xmin::text::bigint FROM pg_attribute e WHERE e.attrelid = t.oid
                                      AND e.attnum BETWEEN 1 AND a.attnum - 1 AND e.attisdropped),
                   'fingerprint', json_build_object(
                       'identity', concat_ws('/', md5(generation.definition::text), types.field_numbers, attnum, types.identity), 'version', a.xmin,
                       'enum_labels', coalesce(types.enum_labels, '{}')))) AS by_name
        FROM pg_attribute a, LATERAL (
            -- Every type that the column's values are made of: through domains, arrays, ranges and composite types.
            WITH RECURSIVE parts (oid, is_outermost, is_element) AS (
                SELECT a.atttypid, true, true
                UNION ALL
                SELECT part.oid, is_outermost AND typtype = 'd', is_element AND (typtype = 'd' OR typcategory = 'A')
                FROM parts JOIN pg_type y USING (oid), LATERAL (
                    VALUES (typbasetype), (typelem)
                    UNION ALL SELECT rngsubtype FROM pg_range WHERE typtype IN ('r', 'm') AND y.oid IN (rngtypid, rngmultitypid)
                    UNION ALL SELECT f.atttypid FROM pg_attribute f WHERE f.attrelid = typrelid AND f.attnum > 0) part (oid)
                WHERE part.oid <> 0)
            SELECT string_agg(oid::text, ',' ORDER BY oid) AS identity,
                   -- Replacing a composite type's field by one of the same type changes every value.
                   string_agg((SELECT max(f.attnum)::text FROM pg_type y JOIN pg_attribute f ON f.attrelid = typrelid
                               WHERE y.oid = parts.oid), ',' ORDER BY oid) AS field_numbers,
                   min((SELECT typname::text FROM pg_type y WHERE y.oid = parts.oid AND is_outermost AND typtype <> 'd')) AS base_type,
                   min((SELECT typname::text FROM pg_type y WHERE y.oid = parts.oid AND is_element
                        AND typtype <> 'd' AND typcategory <> 'A')) AS element_type,
                   bool_or(is_element AND EXISTS (SELECT FROM pg_type y WHERE y.oid = parts.oid AND typtype = 'e')) AS has_enum_elements,
                   (SELECT json_object_agg(e.oid || '/' || e.xmin, enumlabel)
                    FROM pg_enum e WHERE enumtypid = ANY (ARRAY(SELECT oid FROM parts))) AS enum_labels
            FROM parts) types
        LEFT JOIN LATERAL (
            SELECT jsonb_build_object(
                -- pg_get_expr and pg_partition_tree lock the table, so they are not called for a known column.
                'expression_sql', coalesce(
                    t.known_columns -> a.attname::text -> 'generation' ->> 'expression_sql',
                    format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(a.atttypid, a.atttypmod))),
                'input_casts', (
                    SELECT coalesce(jsonb_object_agg(i.attname, concat(
                        '::', format_type(i.atttypid, i.atttypmod), ' COLLATE ' || nullif(i.attcollation, 0)::regcollation)), '{}')
                    FROM pg_depend JOIN pg_attribute i ON i.attrelid = refobjid AND i.attnum = refobjsubid
                    WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass
                      AND refobjid = t.oid AND refobjsubid <> a.attnum)) AS definition,
                (SELECT string_agg(f.xmin::text, ',' ORDER BY f.oid) FROM pg_depend
                 JOIN pg_proc f ON f.oid = CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid
                     WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = refobjid) END
                 WHERE classid = 'pg_attrdef'::regclass AND objid = d.oid) AS function_versions,
                coalesce((t.known_columns -> a.attname::text ->> 'has_partition_expressions')::boolean, t.relkind = 'p' AND EXISTS (
                    SELECT FROM pg_partition_tree(t.oid) JOIN pg_attribute i ON i.attrelid = relid AND i.attname = a.attname
                    JOIN pg_attrdef o ON o.adrelid = relid AND o.adnum = i.attnum
                    WHERE pg_get_expr(o.adbin, o.adrelid) <> pg_get_expr(d.adbin, d.adrelid))) AS has_partition_expressions
            FROM pg_attrdef d WHERE adrelid = t.oid AND adnum = a.attnum AND a.attgenerated <> '') generation ON true
        -- A delete carries only the key, from which a generated key column cannot be computed.
        WHERE attrelid = t.oid AND attname = ANY (t.column_names) AND attnum > 0
          AND (attgenerated = '' OR attnum <> ALL (coalesce(k.conkey, '{}')))) columns,
    LATERAL (
        WITH RECURSIVE tree (oid, attachment, is_default, is_detaching, ancestor_oids) AS (
            SELECT t.oid, '', false, false, '{}'::bigint[]
            UNION ALL
            SELECT inhrelid, attachment || '/' || i.xmin, is_default OR inhrelid = partdefid,
                   is_detaching OR inhdetachpending, tree.oid::bigint || ancestor_oids
            FROM tree JOIN pg_partitioned_table ON partrelid = tree.oid
            JOIN pg_inherits i ON inhparent = tree.oid)
        SELECT json_object_agg(oid, json_build_object(
                   'sql_name', oid::regclass::text,
                   'is_ordinary', relkind = 'r' AND relpersistence = 'p' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = tree.oid),
                   'is_default', is_default,
                   'ancestor_oids', ancestor_oids,
                   'generated_identity_kinds', CASE WHEN (TABLE server) THEN ARRAY(
                       SELECT attgenerated::text FROM pg_attribute WHERE attrelid = tree.oid AND attgenerated <> '' AND NOT attisdropped
                       AND (relreplident = 'f' OR EXISTS (
                           SELECT FROM pg_index WHERE indrelid = tree.oid AND attnum = ANY (indkey)
                           AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END))) ELSE '{}' END,
                   'replica_identity', CASE WHEN relreplident <> 'd' OR EXISTS (
                       SELECT FROM pg_index WHERE indrelid = tree.oid AND indisprimary AND indimmediate) THEN relreplident ELSE 'n' END,
                   'fingerprint', json_build_object('attachment', attachment, 'file', relfilenode::bigint)))
                   FILTER (WHERE NOT is_detaching) AS by_oid,
               array_agg(oid::bigint ORDER BY oid) FILTER (WHERE is_detaching) AS detaching_oids
        FROM tree, LATERAL (SELECT relkind, relpersistence, relreplident, relfilenode FROM pg_class c WHERE c.oid = tree.oid LIMIT 1) c
        WHERE relkind <> 'p') leaves
)
SELECT json_build_object(
    'snapshot', pg_current_snapshot()::text,
    'is_standby_candidate', strpos(names, '*') > 0 OR (names <> '' AND strpos(names, lower(current_setting('application_name'))) > 0),
    'read_micros', (extract(epoch FROM clock_timestamp()) * 1000000)::bigint,
    'read_lsn', CASE WHEN pg_is_in_recovery() THEN 0 ELSE (pg_current_wal_insert_lsn() - '0/0')::bigint END,
    'has_wal_limit', current_setting('max_slot_wal_keep_size') <> '-1',
    'session_defaults', concat(current_setting('default_transaction_read_only'), ARRAY(
        SELECT setrole || entry FROM pg_db_role_setting, unnest(setconfig) entry WHERE entry ILIKE 'timezone=%'
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) ORDER BY 1)),
    'namesakes', (SELECT coalesce(json_object_agg(name, sql_name), '{}') FROM (
        SELECT d.name, (
            SELECT min(format('%I.%I', nspname, relname)) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE lower(relname) = lower(d.name COLLATE "C") AND relkind IN ('r', 'p', 'v', 'm', 'f')
              AND nspname !~ '^pg_' AND nspname <> 'information_schema') AS sql_name
        FROM declared d WHERE d.name NOT IN (SELECT name FROM found)
        UNION ALL
        SELECT t.name || '.' || column_name, min(format('%s.%I', t.oid::regclass, attname))
        FROM found t CROSS JOIN unnest(column_names) column_name
        JOIN pg_attribute ON attrelid = t.oid AND attnum > 0 AND lower(attname) = lower(column_name COLLATE "C")
        GROUP BY 1 HAVING NOT bool_or(attname = column_name::name)
        OFFSET 0) candidates WHERE sql_name IS NOT NULL),
    'tables', (SELECT coalesce(json_object_agg(name, to_jsonb(tables) - 'name'), '{}') FROM tables))
FROM lower(current_setting('synchronous_standby_names')) AS names

-- The emulated catalog relations, with the column names of PostgreSQL 15. Most stay empty.
-- CatalogLoader gives each NOT NULL column the zero value of its type as a default.
-- DuckDB reserves the name information_schema, so that schema is called standard_schema here.

CREATE SCHEMA standard_schema;

CREATE TABLE pg_aggregate (
    aggfnoid uint32 NOT NULL, aggkind text NOT NULL, aggnumdirectargs int2 NOT NULL, aggtransfn uint32 NOT NULL,
    aggfinalfn uint32 NOT NULL, aggcombinefn uint32 NOT NULL, aggserialfn uint32 NOT NULL,
    aggdeserialfn uint32 NOT NULL, aggmtransfn uint32 NOT NULL, aggminvtransfn uint32 NOT NULL,
    aggmfinalfn uint32 NOT NULL, aggfinalextra bool NOT NULL, aggmfinalextra bool NOT NULL,
    aggfinalmodify text NOT NULL, aggmfinalmodify text NOT NULL, aggsortop uint32 NOT NULL,
    aggtranstype uint32 NOT NULL, aggtransspace int4 NOT NULL, aggmtranstype uint32 NOT NULL,
    aggmtransspace int4 NOT NULL, agginitval text, aggminitval text);

CREATE TABLE pg_am (
    oid uint32 NOT NULL, amname text NOT NULL, amhandler uint32 NOT NULL, amtype text NOT NULL);

CREATE TABLE pg_attrdef (
    oid uint32 NOT NULL, adrelid uint32 NOT NULL, adnum int2 NOT NULL, adbin text NOT NULL);

CREATE TABLE pg_attribute (
    attrelid uint32 NOT NULL, attname text NOT NULL, atttypid uint32 NOT NULL, attstattarget int4 NOT NULL,
    attlen int2 NOT NULL, attnum int2 NOT NULL, attndims int4 NOT NULL, attcacheoff int4 NOT NULL,
    atttypmod int4 NOT NULL, attbyval bool NOT NULL, attalign text NOT NULL, attstorage text NOT NULL,
    attcompression text NOT NULL, attnotnull bool NOT NULL, atthasdef bool NOT NULL, atthasmissing bool NOT NULL,
    attidentity text NOT NULL, attgenerated text NOT NULL, attisdropped bool NOT NULL, attislocal bool NOT NULL,
    attinhcount int4 NOT NULL, attcollation uint32 NOT NULL, attacl text[], attoptions text[], attfdwoptions text[],
    attmissingval text);

CREATE TABLE pg_auth_members (
    roleid uint32 NOT NULL, member uint32 NOT NULL, grantor uint32 NOT NULL, admin_option bool NOT NULL);

CREATE TABLE pg_class (
    oid uint32 NOT NULL, relname text NOT NULL, relnamespace uint32 NOT NULL, reltype uint32 NOT NULL,
    reloftype uint32 NOT NULL, relowner uint32 NOT NULL, relam uint32 NOT NULL, relfilenode uint32 NOT NULL,
    reltablespace uint32 NOT NULL, relpages int4 NOT NULL, reltuples float4 NOT NULL, relallvisible int4 NOT NULL,
    reltoastrelid uint32 NOT NULL, relhasindex bool NOT NULL, relisshared bool NOT NULL, relpersistence text NOT NULL,
    relkind text NOT NULL, relnatts int2 NOT NULL, relchecks int2 NOT NULL, relhasrules bool NOT NULL,
    relhastriggers bool NOT NULL, relhassubclass bool NOT NULL, relrowsecurity bool NOT NULL,
    relforcerowsecurity bool NOT NULL, relispopulated bool NOT NULL, relreplident text NOT NULL,
    relispartition bool NOT NULL, relrewrite uint32 NOT NULL, relfrozenxid uint32 NOT NULL, relminmxid uint32 NOT NULL,
    relacl text[], reloptions text[], relpartbound text);

CREATE TABLE pg_collation (
    oid uint32 NOT NULL, collname text NOT NULL, collnamespace uint32 NOT NULL, collowner uint32 NOT NULL,
    collprovider text NOT NULL, collisdeterministic bool NOT NULL, collencoding int4 NOT NULL, collcollate text,
    collctype text, colliculocale text, collversion text);

CREATE TABLE pg_constraint (
    oid uint32 NOT NULL, conname text NOT NULL, connamespace uint32 NOT NULL, contype text NOT NULL,
    condeferrable bool NOT NULL, condeferred bool NOT NULL, convalidated bool NOT NULL, conrelid uint32 NOT NULL,
    contypid uint32 NOT NULL, conindid uint32 NOT NULL, conparentid uint32 NOT NULL, confrelid uint32 NOT NULL,
    confupdtype text NOT NULL, confdeltype text NOT NULL, confmatchtype text NOT NULL, conislocal bool NOT NULL,
    coninhcount int4 NOT NULL, connoinherit bool NOT NULL, conkey int2[], confkey int2[], conpfeqop uint32[],
    conppeqop uint32[], conffeqop uint32[], confdelsetcols int2[], conexclop uint32[], conbin text);

CREATE TABLE pg_database (
    oid uint32 NOT NULL, datname text NOT NULL, datdba uint32 NOT NULL, encoding int4 NOT NULL,
    datlocprovider text NOT NULL, datistemplate bool NOT NULL, datallowconn bool NOT NULL, datconnlimit int4 NOT NULL,
    datfrozenxid uint32 NOT NULL, datminmxid uint32 NOT NULL, dattablespace uint32 NOT NULL, datcollate text NOT NULL,
    datctype text NOT NULL, daticulocale text, datcollversion text, datacl text[]);

CREATE TABLE pg_default_acl (
    oid uint32 NOT NULL, defaclrole uint32 NOT NULL, defaclnamespace uint32 NOT NULL, defaclobjtype text NOT NULL,
    defaclacl text[] NOT NULL);

CREATE TABLE pg_depend (
    classid uint32 NOT NULL, objid uint32 NOT NULL, objsubid int4 NOT NULL, refclassid uint32 NOT NULL,
    refobjid uint32 NOT NULL, refobjsubid int4 NOT NULL, deptype text NOT NULL);

CREATE TABLE pg_description (
    objoid uint32 NOT NULL, classoid uint32 NOT NULL, objsubid int4 NOT NULL, description text NOT NULL);

CREATE TABLE pg_enum (
    oid uint32 NOT NULL, enumtypid uint32 NOT NULL, enumsortorder float4 NOT NULL, enumlabel text NOT NULL);

CREATE TABLE pg_event_trigger (
    oid uint32 NOT NULL, evtname text NOT NULL, evtevent text NOT NULL, evtowner uint32 NOT NULL,
    evtfoid uint32 NOT NULL, evtenabled text NOT NULL, evttags text[]);

CREATE TABLE pg_extension (
    oid uint32 NOT NULL, extname text NOT NULL, extowner uint32 NOT NULL, extnamespace uint32 NOT NULL,
    extrelocatable bool NOT NULL, extversion text NOT NULL, extconfig uint32[], extcondition text[]);

CREATE TABLE pg_foreign_data_wrapper (
    oid uint32 NOT NULL, fdwname text NOT NULL, fdwowner uint32 NOT NULL, fdwhandler uint32 NOT NULL,
    fdwvalidator uint32 NOT NULL, fdwacl text[], fdwoptions text[]);

CREATE TABLE pg_foreign_server (
    oid uint32 NOT NULL, srvname text NOT NULL, srvowner uint32 NOT NULL, srvfdw uint32 NOT NULL, srvtype text,
    srvversion text, srvacl text[], srvoptions text[]);

CREATE TABLE pg_foreign_table (
    ftrelid uint32 NOT NULL, ftserver uint32 NOT NULL, ftoptions text[]);

CREATE TABLE pg_index (
    indexrelid uint32 NOT NULL, indrelid uint32 NOT NULL, indnatts int2 NOT NULL, indnkeyatts int2 NOT NULL,
    indisunique bool NOT NULL, indnullsnotdistinct bool NOT NULL, indisprimary bool NOT NULL,
    indisexclusion bool NOT NULL, indimmediate bool NOT NULL, indisclustered bool NOT NULL, indisvalid bool NOT NULL,
    indcheckxmin bool NOT NULL, indisready bool NOT NULL, indislive bool NOT NULL, indisreplident bool NOT NULL,
    indkey int2[] NOT NULL, indcollation uint32[] NOT NULL, indclass uint32[] NOT NULL, indoption int2[] NOT NULL,
    indexprs text, indpred text);

CREATE TABLE pg_inherits (
    inhrelid uint32 NOT NULL, inhparent uint32 NOT NULL, inhseqno int4 NOT NULL, inhdetachpending bool NOT NULL);

CREATE TABLE pg_language (
    oid uint32 NOT NULL, lanname text NOT NULL, lanowner uint32 NOT NULL, lanispl bool NOT NULL,
    lanpltrusted bool NOT NULL, lanplcallfoid uint32 NOT NULL, laninline uint32 NOT NULL, lanvalidator uint32 NOT NULL,
    lanacl text[]);

CREATE TABLE pg_matviews (
    schemaname text, matviewname text, matviewowner text, tablespace text, hasindexes bool, ispopulated bool,
    definition text);

CREATE TABLE pg_namespace (
    oid uint32 NOT NULL, nspname text NOT NULL, nspowner uint32 NOT NULL, nspacl text[]);

CREATE TABLE pg_opclass (
    oid uint32 NOT NULL, opcmethod uint32 NOT NULL, opcname text NOT NULL, opcnamespace uint32 NOT NULL,
    opcowner uint32 NOT NULL, opcfamily uint32 NOT NULL, opcintype uint32 NOT NULL, opcdefault bool NOT NULL,
    opckeytype uint32 NOT NULL);

CREATE TABLE pg_partitioned_table (
    partrelid uint32 NOT NULL, partstrat text NOT NULL, partnatts int2 NOT NULL, partdefid uint32 NOT NULL,
    partattrs int2[] NOT NULL, partclass uint32[] NOT NULL, partcollation uint32[] NOT NULL, partexprs text);

CREATE TABLE pg_conversion (
    oid uint32 NOT NULL, conname text NOT NULL, connamespace uint32 NOT NULL, conowner uint32 NOT NULL,
    conforencoding int4 NOT NULL, contoencoding int4 NOT NULL, conproc uint32 NOT NULL, condefault bool NOT NULL);
CREATE TABLE pg_policies (
    schemaname text, tablename text, policyname text, permissive text, roles text[], cmd text, qual text,
    with_check text);
CREATE TABLE pg_policy (
    oid uint32 NOT NULL, polname text NOT NULL, polrelid uint32 NOT NULL, polcmd text NOT NULL,
    polpermissive bool NOT NULL, polroles uint32[] NOT NULL, polqual text, polwithcheck text);

CREATE TABLE pg_proc (
    oid uint32 NOT NULL, proname text NOT NULL, pronamespace uint32 NOT NULL, proowner uint32 NOT NULL,
    prolang uint32 NOT NULL, procost float4 NOT NULL, prorows float4 NOT NULL, provariadic uint32 NOT NULL,
    prosupport uint32 NOT NULL, prokind text NOT NULL, prosecdef bool NOT NULL, proleakproof bool NOT NULL,
    proisstrict bool NOT NULL, proretset bool NOT NULL, provolatile text NOT NULL, proparallel text NOT NULL,
    pronargs int2 NOT NULL, pronargdefaults int2 NOT NULL, prorettype uint32 NOT NULL, proargtypes uint32[] NOT NULL,
    proallargtypes uint32[], proargmodes text[], proargnames text[], proargdefaults text, protrftypes uint32[],
    prosrc text NOT NULL, probin text, prosqlbody text, proconfig text[], proacl text[]);

CREATE TABLE pg_publication (
    oid uint32 NOT NULL, pubname text NOT NULL, pubowner uint32 NOT NULL, puballtables bool NOT NULL,
    pubinsert bool NOT NULL, pubupdate bool NOT NULL, pubdelete bool NOT NULL, pubtruncate bool NOT NULL,
    pubviaroot bool NOT NULL);

CREATE TABLE pg_publication_namespace (
    oid uint32 NOT NULL, pnpubid uint32 NOT NULL, pnnspid uint32 NOT NULL);

CREATE TABLE pg_publication_rel (
    oid uint32 NOT NULL, prpubid uint32 NOT NULL, prrelid uint32 NOT NULL, prqual text, prattrs int2[]);

CREATE TABLE pg_range (
    rngtypid uint32 NOT NULL, rngsubtype uint32 NOT NULL, rngmultitypid uint32 NOT NULL, rngcollation uint32 NOT NULL,
    rngsubopc uint32 NOT NULL, rngcanonical uint32 NOT NULL, rngsubdiff uint32 NOT NULL);

CREATE TABLE pg_rewrite (
    oid uint32 NOT NULL, rulename text NOT NULL, ev_class uint32 NOT NULL, ev_type text NOT NULL,
    ev_enabled text NOT NULL, is_instead bool NOT NULL, ev_qual text NOT NULL, ev_action text NOT NULL);

CREATE TABLE pg_sequence (
    seqrelid uint32 NOT NULL, seqtypid uint32 NOT NULL, seqstart int8 NOT NULL, seqincrement int8 NOT NULL,
    seqmax int8 NOT NULL, seqmin int8 NOT NULL, seqcache int8 NOT NULL, seqcycle bool NOT NULL);

CREATE TABLE pg_shdescription (
    objoid uint32 NOT NULL, classoid uint32 NOT NULL, description text NOT NULL);

CREATE TABLE pg_stat_user_tables (
    relid uint32, schemaname text, relname text, seq_scan int8, seq_tup_read int8, idx_scan int8, idx_tup_fetch int8,
    n_tup_ins int8, n_tup_upd int8, n_tup_del int8, n_tup_hot_upd int8, n_live_tup int8, n_dead_tup int8,
    n_mod_since_analyze int8, n_ins_since_vacuum int8, last_vacuum timestamp, last_autovacuum timestamp,
    last_analyze timestamp, last_autoanalyze timestamp, vacuum_count int8, autovacuum_count int8, analyze_count int8,
    autoanalyze_count int8);

CREATE TABLE pg_statistic_ext (
    oid uint32 NOT NULL, stxrelid uint32 NOT NULL, stxname text NOT NULL, stxnamespace uint32 NOT NULL,
    stxowner uint32 NOT NULL, stxstattarget int4 NOT NULL, stxkeys int2[] NOT NULL, stxkind text[] NOT NULL,
    stxexprs text);

CREATE TABLE pg_tablespace (
    oid uint32 NOT NULL, spcname text NOT NULL, spcowner uint32 NOT NULL, spcacl text[], spcoptions text[]);

CREATE TABLE pg_trigger (
    oid uint32 NOT NULL, tgrelid uint32 NOT NULL, tgparentid uint32 NOT NULL, tgname text NOT NULL,
    tgfoid uint32 NOT NULL, tgtype int2 NOT NULL, tgenabled text NOT NULL, tgisinternal bool NOT NULL,
    tgconstrrelid uint32 NOT NULL, tgconstrindid uint32 NOT NULL, tgconstraint uint32 NOT NULL,
    tgdeferrable bool NOT NULL, tginitdeferred bool NOT NULL, tgnargs int2 NOT NULL, tgattr int2[] NOT NULL,
    tgargs text NOT NULL, tgqual text, tgoldtable text, tgnewtable text);

CREATE TABLE pg_type (
    oid uint32 NOT NULL, typname text NOT NULL, typnamespace uint32 NOT NULL, typowner uint32 NOT NULL,
    typlen int2 NOT NULL, typbyval bool NOT NULL, typtype text NOT NULL, typcategory text NOT NULL,
    typispreferred bool NOT NULL, typisdefined bool NOT NULL, typdelim text NOT NULL, typrelid uint32 NOT NULL,
    typsubscript uint32 NOT NULL, typelem uint32 NOT NULL, typarray uint32 NOT NULL, typinput uint32 NOT NULL,
    typoutput uint32 NOT NULL, typreceive uint32 NOT NULL, typsend uint32 NOT NULL, typmodin uint32 NOT NULL,
    typmodout uint32 NOT NULL, typanalyze uint32 NOT NULL, typalign text NOT NULL, typstorage text NOT NULL,
    typnotnull bool NOT NULL, typbasetype uint32 NOT NULL, typtypmod int4 NOT NULL, typndims int4 NOT NULL,
    typcollation uint32 NOT NULL, typdefaultbin text, typdefault text, typacl text[]);

CREATE TABLE pg_views (
    schemaname text, viewname text, viewowner text, definition text);

CREATE TABLE standard_schema.character_sets (
    character_set_catalog text, character_set_schema text, character_set_name text, character_repertoire text,
    form_of_use text, default_collate_catalog text, default_collate_schema text, default_collate_name text);

CREATE TABLE standard_schema.check_constraints (
    constraint_catalog text, constraint_schema text, constraint_name text, check_clause text);

CREATE TABLE standard_schema.columns (
    table_catalog text, table_schema text, table_name text, column_name text, ordinal_position int4,
    column_default text, is_nullable text, data_type text, character_maximum_length int4, character_octet_length int4,
    numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, datetime_precision int4,
    interval_type text, interval_precision int4, character_set_catalog text, character_set_schema text,
    character_set_name text, collation_catalog text, collation_schema text, collation_name text, domain_catalog text,
    domain_schema text, domain_name text, udt_catalog text, udt_schema text, udt_name text, scope_catalog text,
    scope_schema text, scope_name text, maximum_cardinality int4, dtd_identifier text, is_self_referencing text,
    is_identity text, identity_generation text, identity_start text, identity_increment text, identity_maximum text,
    identity_minimum text, identity_cycle text, is_generated text, generation_expression text, is_updatable text);

CREATE TABLE standard_schema.constraint_column_usage (
    table_catalog text, table_schema text, table_name text, column_name text, constraint_catalog text,
    constraint_schema text, constraint_name text);

CREATE TABLE standard_schema.key_column_usage (
    constraint_catalog text, constraint_schema text, constraint_name text, table_catalog text, table_schema text,
    table_name text, column_name text, ordinal_position int4, position_in_unique_constraint int4);

CREATE TABLE standard_schema.referential_constraints (
    constraint_catalog text, constraint_schema text, constraint_name text, unique_constraint_catalog text,
    unique_constraint_schema text, unique_constraint_name text, match_option text, update_rule text, delete_rule text);

CREATE TABLE standard_schema.schemata (
    catalog_name text, schema_name text, schema_owner text, default_character_set_catalog text,
    default_character_set_schema text, default_character_set_name text, sql_path text);

CREATE TABLE standard_schema.sequences (
    sequence_catalog text, sequence_schema text, sequence_name text, data_type text, numeric_precision int4,
    numeric_precision_radix int4, numeric_scale int4, start_value text, minimum_value text, maximum_value text,
    increment text, cycle_option text);

CREATE TABLE standard_schema.table_constraints (
    constraint_catalog text, constraint_schema text, constraint_name text, table_catalog text, table_schema text,
    table_name text, constraint_type text, is_deferrable text, initially_deferred text, enforced text,
    nulls_distinct text);

CREATE TABLE standard_schema.table_privileges (
    grantor text, grantee text, table_catalog text, table_schema text, table_name text, privilege_type text,
    is_grantable text, with_hierarchy text);

CREATE TABLE standard_schema.tables (
    table_catalog text, table_schema text, table_name text, table_type text, self_referencing_column_name text,
    reference_generation text, user_defined_type_catalog text, user_defined_type_schema text,
    user_defined_type_name text, is_insertable_into text, is_typed text, commit_action text);

CREATE TABLE standard_schema.triggers (
    trigger_catalog text, trigger_schema text, trigger_name text, event_manipulation text, event_object_catalog text,
    event_object_schema text, event_object_table text, action_order int4, action_condition text, action_statement text,
    action_orientation text, action_timing text, action_reference_old_table text, action_reference_new_table text,
    action_reference_old_row text, action_reference_new_row text, created timestamp);

CREATE TABLE standard_schema.views (
    table_catalog text, table_schema text, table_name text, view_definition text, check_option text, is_updatable text,
    is_insertable_into text, is_trigger_updatable text, is_trigger_deletable text, is_trigger_insertable_into text);

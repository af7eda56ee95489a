#!/usr/bin/env bash
# Exports the emulated catalog's built-in rows from a PostgreSQL 15 server. The arguments go to psql.
# Each file has a header, and only the columns that have no NULL in those rows.
set -euo pipefail
cd "$(dirname "$0")/../main/resources/dev/carpool/gateway/catalog/built-in"
psql_arguments=("$@")

export_rows() {
  local -r table=$1 condition=$2
  local columns
  columns=$(psql -XAt "${psql_arguments[@]}" -c "SELECT string_agg(attname, ', ' ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = '$table'::regclass AND attnum > 0
      AND NOT EXISTS (SELECT FROM $table WHERE ($condition) AND to_jsonb($table) ->> attname IS NULL)")
  psql -X "${psql_arguments[@]}" -c "COPY (SELECT $columns FROM $table WHERE $condition ORDER BY oid) TO STDOUT (HEADER)" >"$table.tsv"
}

types="typname ~ '^_?(bool|int[248]|text|float[48]|varchar|date|time|timestamp(tz)?|interval|numeric|uuid|name|oid|jsonb?|bytea|bpchar)$'"
export_rows pg_type "$types"
export_rows pg_proc "proname ~ '^(enum_(in|out|recv|send)|heap_tableam_handler|bthandler)$' OR oid IN (SELECT unnest(ARRAY[
  typinput, typoutput, typreceive, typsend, typmodin, typmodout, typanalyze, typsubscript]) FROM pg_type WHERE $types)"
export_rows pg_am "amname IN ('heap', 'btree')"
export_rows pg_language "lanname IN ('internal', 'c', 'sql')"
export_rows pg_opclass "opcmethod = 403 AND opcdefault AND opcintype IN (SELECT oid FROM pg_type WHERE $types OR typname IN ('anyarray', 'anyenum'))"

#!/usr/bin/env bash
# Writes the cluster directory that UpgradeIT opens: create-upgrade-fixture.sh OLD_RELEASE/bin/carpool FIRST_PORT OUTPUT.tar.gz
# Run it under "faketime 2025-01-01", so that its versions lie in the past on every machine.
# Set WITH_USERS=1 for a release that has users in its log, and views.
# Set WITH_AGGREGATES=1 for a hub that retains aggregates, and no columns.
# Set WITH_TABLES=1, together with WITH_USERS, for a release that has saved tables, roles and past versions.
# Set SNAPSHOT_ENTRIES to change raft.snapshot_entries from 4. With 20000, the query log has no snapshot.
set -euo pipefail
carpool=$1 port=$2 output=$(realpath "$3")
cd "$(mktemp -d)"
cat >schema.sql <<'SQL'
CREATE TABLE products (product_id integer PRIMARY KEY, name varchar(20) NOT NULL);
CREATE TABLE sales (site_id integer, sale_id integer, day date NOT NULL, product_id integer,
    amount numeric(10,2) DEFAULT 0, note text, PRIMARY KEY (site_id, sale_id));
SQL
host='"host": "127.0.0.1", "port":'
cat >topology.json <<JSON
{"schema": "schema.sql", "reference_tables": ["products"], "coordinators": [{$host $port}], "hubs": [{$host $((port + 4))}],
 "sites": [{"site_id": 0, $host $((port + 6))}, {"site_id": 1, $host $((port + 7))}, {"site_id": 2, $host $((port + 8))}],
 "settings": {"raft.snapshot_entries": "${SNAPSHOT_ENTRIES:-4}", "snapshot.interval_ms": "200"}}
JSON
edit_json() { jq "${@:2}" "$1" >edited.json && mv edited.json "$1"; }
[[ -z ${WITH_AGGREGATES:-} ]] || edit_json topology.json '.settings["retention.materialization"] = "never"'
# The past versions and results must not expire as the archive ages.
[[ -z ${WITH_TABLES:-} ]] ||
  edit_json topology.json '.settings += {"site.history_retention_s": "1000000000", "query.retention_ms": "1000000000000"}'
"$carpool" cluster configure --directory . --topology topology.json
if [[ -n ${WITH_USERS:-} ]]; then
  edit_json topology.json '.users = [{name: "north", role: "analyst"}, {name: "removed", role: "analyst"}]'
  "$carpool" cluster configure --directory . --topology topology.json
  # The archive keeps users.json, so its tokens are public constants.
  for name in carpool north removed; do
    # shellcheck disable=SC2016  # The variables are those of jq.
    edit_json users.json --arg name $name --arg digest "$(printf %s test-token-$name | sha256sum | cut -c-64)" \
      '(.users[] | select(.account.name == $name)) |= (.token = "test-token-" + $name | .verifiers.token_sha256 = $digest)'
  done
  "$carpool" cluster configure --directory . --topology topology.json
fi
"$carpool" cluster up --directory .
call() { curl -sSf -H "Authorization: Bearer $(jq -r .token cluster.json)" "127.0.0.1:$((port + $1))/v1/$2" "${@:3}"; }
upsert() { call $((6 + $1)) transactions -d "{\"idempotency_key\": \"$2\", \"changes\": [{\"table\": \"$3\", \"operation\": \"upsert\", \"row\": {$4}}]}"; }
add_sale() { upsert "$1" "sale-$2" sales "\"site_id\": $1, \"sale_id\": $2, \"day\": \"2024-12-0$2\", \"product_id\": 1, \"amount\": \"$1.25\", \"note\": \"n$2\""; }

upsert 0 product products '"product_id": 1, "name": "milk"'
add_sale 1 1
version=$(add_sale 2 1 | jq .commit_version)
for number in 1 2 3 4 5; do
  call 0 queries -d "{\"sql\": \"SELECT sum(amount) FROM sales\", \"idempotency_key\": \"query-$number\", \"min_version\": $version}"
  call 0 "queries/$number?wait_ms=60000"
done
if [[ -n ${WITH_AGGREGATES:-} ]]; then
  for sql in "SELECT name, sum(amount) FROM sales JOIN products USING (product_id) GROUP BY 1" \
    "SELECT max(amount) FILTER (WHERE day < '2024-12-02'), count(*) FROM sales"; do
    call 0 "queries/$(call 0 queries -d "{\"sql\": \"$sql\"}" | jq -r .query_id)?wait_ms=60000"
  done
  sleep 3 # The hub saves every second.
fi
archived=(schema.sql topology.json started.marker nodes)
if [[ -n ${WITH_USERS:-} ]]; then
  cp -a nodes configured
  edit_json topology.json '.users = [{name: "north", role: "analyst", sites: [1]}]'
  "$carpool" cluster apply --directory . --topology topology.json
  # As on separate machines, only the nodes' own files have the change.
  for file in configured/*/node.json; do cp "$file" "nodes/${file#configured/}"; done
  psql "$(jq -r '.nodes[0].postgres_url' cluster.json)" -c 'CREATE VIEW revenue AS SELECT sum(amount) FROM sales'
  edit_json users.json '.users[].password = "unknown"'
  edit_json topology.json '.schema = "schema.sql"'
  archived+=(users.json)
fi
if [[ -n ${WITH_TABLES:-} ]]; then
  run_sql() { psql "$(jq -r '.nodes[0].postgres_url' cluster.json)" -v ON_ERROR_STOP=1 -c "$1"; }
  run_sql "CREATE SCHEMA finance;
    CREATE TABLE finance.budget (site_id integer PRIMARY KEY, amount numeric(10,2) NOT NULL);
    CREATE VIEW finance.margin AS SELECT site_id, b.amount - s.amount AS amount FROM finance.budget b JOIN sales s USING (site_id)"
  # Queries 6, 7 and 9 each read another revision. Query 8 is that of the DELETE.
  for change in "INSERT INTO finance.budget VALUES (1, 10)" "INSERT INTO finance.budget VALUES (2, 20)" \
    "DELETE FROM finance.budget WHERE site_id = 1"; do
    run_sql "$change"
    call 0 "queries/$(call 0 queries -d '{"sql": "SELECT sum(amount) FROM finance.margin"}' | jq -r .query_id)?wait_ms=60000"
  done
  run_sql "CREATE ROLE readers SITES (2); CREATE USER clerk PASSWORD 'test-password' IN ROLE readers;
    GRANT USAGE ON SCHEMA finance TO readers; GRANT SELECT ON finance.budget, finance.margin, products TO readers;
    GRANT SELECT (site_id, amount) ON sales TO readers"
  run_sql "REVOKE SELECT ON finance.budget, products FROM readers"
fi
# After the kill, these two are only in the commit logs.
add_sale 1 2
add_sale 2 2
if [[ -n ${WITH_TABLES:-} ]]; then
  # Query 10 waits for the paused sites.
  jq '.nodes[] | select(.name | startswith("site")).pid' cluster.json | xargs kill -STOP
  call 0 queries -d "{\"sql\": \"SELECT sum(amount) FROM finance.margin\", \"min_version\": $(date +%s%6N)}"
fi
jq '.nodes[].pid' cluster.json | xargs kill -9
sleep 1
tar -czf "$output" --owner=0 --group=0 --exclude=tls "${archived[@]}"
rm -r "$PWD"

// Checks node-postgres against the coordinator that the PG* environment variables name.
const assert = require("node:assert");
const { Client } = require("pg");

async function main() {
  const client = new Client();
  await client.connect();
  for (let id = 1; id <= 8; id++) {
    const text = "SELECT id, name, price FROM items WHERE id = $1 AND name <> $2";
    const { rows } = await client.query({ name: "find_item", text, values: [id, "x"] });
    assert.deepStrictEqual(rows, [{ id, name: `item ${id}`, price: (id * 1.25).toFixed(2) }]);
  }
  const results = await client.query("SELECT 1 AS a; SELECT 2 AS b");
  assert.deepStrictEqual(
    results.map((result) => result.rows),
    [[{ a: 1 }], [{ b: 2 }]],
  );
  await assert.rejects(client.query("SELECT missing FROM items WHERE id = $1", [1]), { code: "42703" });
  const { rows } = await client.query("SELECT id FROM items WHERE id = ANY($1) ORDER BY id", [[3, 4]]);
  assert.deepStrictEqual(rows, [{ id: 3 }, { id: 4 }]);
  await client.end();
}

main();

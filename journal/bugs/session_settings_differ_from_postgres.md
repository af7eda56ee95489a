# Rare session statements differ from PostgreSQL

**Found by:** testing of clients and connectors.

**Fixed:** `SET TIME ZONE INTERVAL '5'` meant 5 hours instead of 5 seconds, and `'5:30' HOUR` kept its minutes. Both are refused now, since the parser had ignored the qualifier.
`default_transaction_read_only = 't'` had no effect, since only four spellings counted. It is a boolean now. `SessionStateTest` has a test of each, which fails without the fix.
`COMMIT AND [NO] CHAIN` was a syntax error, and a column alias `information_schema` made a query one on the catalog. `SessionStateTest` has tests of both, which fail without the fix. They cost nothing.

**Open:** These had no attempt, for lack of time.

| Statement | PostgreSQL | Carpool |
| --- | --- | --- |
| `DECLARE` and `FETCH` in one string, outside a block | Works | 25P01 |
| `SET bytea_output` between `DECLARE` and `FETCH` | The new format | The old format |

**Test:** `SessionStateTest.fetchUsesTheCurrentByteaOutput` is expected to fail.

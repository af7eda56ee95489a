# Rare session statements differ from PostgreSQL

**Found by:** testing of clients and connectors.

**Fixed:** `SET TIME ZONE INTERVAL '5'` meant 5 hours instead of 5 seconds, and `'5:30' HOUR` kept its minutes. Both are refused now, since the parser had ignored the qualifier.
`default_transaction_read_only = 't'` had no effect, since only four spellings counted. It is a boolean now. `SessionStateTest` has a test of each, which fails without the fix.

**Open:** These had no attempt, for lack of time.

| Statement | PostgreSQL | Carpool |
| --- | --- | --- |
| `COMMIT AND [NO] CHAIN` | Commits | 42601 |
| `DECLARE` and `FETCH` in one string, outside a block | Works | 25P01 |
| A column alias `information_schema` | Works | 42P01 |
| `SET bytea_output` between `DECLARE` and `FETCH` | The new format | The old format |
| `date_column - 2147483647` | 22008 | A date in 5877586 BC |

**Test:** `SessionStateTest.commitAcceptsAndNoChain` is expected to fail.

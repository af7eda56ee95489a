# Rare session statements differ from PostgreSQL

**Found by:** testing of clients and connectors.

**Fixed:** `SET TIME ZONE INTERVAL '5'` meant 5 hours instead of 5 seconds, and `'5:30' HOUR` kept its minutes. Both are refused now, since the parser had ignored the qualifier.
`default_transaction_read_only = 't'` had no effect, since only four spellings counted. It is a boolean now. `SessionStateTest` has a test of each, which fails without the fix.
`COMMIT AND [NO] CHAIN` was a syntax error, and a column alias `information_schema` made a query one on the catalog. `SessionStateTest` has tests of both, which fail without the fix. They cost nothing.

Three more were fixed later, at no cost:

| Statement | Before | Fix | Test in `SessionStateTest`, which fails without it |
| --- | --- | --- | --- |
| `DECLARE` and `FETCH` in one message, outside a block | 25P01 | Several statements count as a block for `DECLARE`. | `cursorLastsForAMessageOfSeveralStatements` |
| `SET bytea_output` between `DECLARE` and `FETCH` | The old format | A portal converts its rows to the current `OutputFormat`, as it did for the zone. | `fetchUsesTheCurrentByteaOutput` |
| A table with the alias `information_schema` | 42P01 | Before a user's column, a name that also stands alone is an alias. | `tableMayHaveTheAliasInformationSchema` |

**What failed on the way:** The first rule for the alias asked whether the catalog has a table of that name. The schema's relations are views, so a user's column `schemata` hid one.

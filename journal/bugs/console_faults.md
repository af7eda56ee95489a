# Faults of the console

**Found by:** a test of release 4b4bc3cf in Chromium, with 3 coordinators, 2 hubs and 5 sites.

| Name | Symptom | Fix | Test |
| --- | --- | --- | --- |
| `long_statement_is_abandoned` | The page gave up on a statement after 40 s, and blamed the coordinator. | It waits for as long as the coordinator answers a probe, and says when the outcome is unknown. Only History can cancel it. | `checkStatementOutlastsTheRequestTimeout` |
| `temporary_objects_claim_success` | `CREATE TEMP TABLE` reported success, but the table ended with the request. | The response says so. The page now shows a statement's warnings, which it had dropped, also that of a stale source. | The same |
| `valid_token_is_called_invalid` | Every refused sign-in blamed the token. | A sign-in with a user name has its own message. | `checkSignIn` |
| `history_search_misses_queries` | The filter reported no match for a query older than the newest 2,000. | The page says which rows the filter covers, and how to load older ones. A search at the server would be a feature. | `checkBackKeepsTheSearch` |
| `outage_start_keeps_moving` | While no hub ran, Sites gave the current time as the start of each disconnection. | It counts from the loss of the last hub. | `WindowSchedulerTest.datesTheOutagesFromTheLossOfTheLastHub` |
| A role's password | It stayed in the editor and in the tab's storage. | Such a statement is never stored, and leaves the editor once it has succeeded. | `checkPasswordIsNotKept` |
| Status 503 | Every one suggested an election. | The message refers to the details. | None |
| A long statement | It overflowed the Wait page. | It wraps. | None |

**What failed on the way:** Refusing temporary tables would break requests that use one in a later statement.

**Cost:** One small request every 10 s while a statement runs.

**Open:** No fix was tried for these, and none has a test.

- Under overload, the Wait page attributed the time behind other queries to the query log, an earlier leader or planning (`wait_page_names_wrong_cause`). This was not reproduced on later code.
- A query on `carpool.queries` enters the history as an internal query with the typed text in a comment, and forms a wrong group in Costs (`catalog_queries_are_recorded_rewritten`).
- The error for a stale source of `CREATE TABLE AS` recommends `SET`, among other remedies, which the console cannot run.
- After a session ends, an idle tab shows its rows until it next sends a request.
- The browser's Back button leads to an empty page after a sign-out has failed.
- Costs treats `> -1` and `> 1` as different recurring queries, and loses the selected grouping after Back.

# Open faults of the console

**Found by:** a test of release 4b4bc3cf in Chromium, with 3 coordinators, 2 hubs and 5 sites.

**Open:** No fix was tried for these, none has a test, and they were not reproduced again on later code.

| Name | Symptom |
| --- | --- |
| `long_statement_is_abandoned` | The page gives up on an `INSERT ... SELECT` of over 40 s and reports that the coordinator does not answer. It cannot be cancelled meanwhile. The history showed a success, although the table had no rows. |
| `temporary_objects_claim_success` | `CREATE TEMP TABLE` reports success, but the table ends with that request's session. |
| `wait_page_names_wrong_cause` | Under overload, the Wait page attributes the time behind other queries to the query log, an earlier leader or planning. |
| `valid_token_is_called_invalid` | Every refused sign-in blames the token, also for a role's wrong password, or a valid token entered with a user name. |
| `history_search_misses_queries` | The History filter covers only the newest 2,000 queries, and reports no match for an older one. |
| `catalog_queries_are_recorded_rewritten` | A query on `carpool.queries` enters the history as an internal query with the typed text in a comment. It forms a wrong group in Costs. |
| `outage_start_keeps_moving` | While no hub runs, Sites gives the current time as the start of each disconnection. |

Minor faults:

- The error for a stale source of `CREATE TABLE AS` recommends `SET`, among other remedies, which the console cannot run.
- After a session ends, an idle tab shows its rows until it next sends a request.
- A statement that set a role's password reappears in the editor with that password.
- The browser's Back button leads to an empty page after a sign-out has failed.
- A download that fails for lack of hubs suggests an election as the cause.
- Costs treats `> -1` and `> 1` as different recurring queries, and loses the selected grouping after Back.
- A long statement overflows the Wait page.

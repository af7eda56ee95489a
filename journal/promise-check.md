# Independent check of the promises

The fault scenarios in `bench/faults` share their author's assumptions and the product's test bed. This check takes the
promises from the requirements and the docs, and tests them from outside with its own client and oracle.
[docs/promise-check.md](../docs/promise-check.md) describes it.

## Narrower excuses

A review found excuses that went beyond a stated limit. Five new planted defects cover the changed rules.

| Excused before | Excused now |
| --- | --- |
| A fault of all hubs or all coordinators counted as one of every node. | Only the nodes that it stops. This exposed [a healthy lagging site 0](bugs/healthy_site_0_is_named_as_lagging.md). |
| A lagging site, with a fault at any time of the wait | The fault also lies within the answer's age. |
| 72000 for any past read after any recovery, removal or attempted swap | The query reads that site or table, the removed site was in the version, and the swap can have committed. |
| A removed site's exclusion during any site's fault | The fault is at a site that the query reads, and with `exclude` at site 0. |
| A login without a majority or a confirmed log, in any fault | A coordinator's fault for the first, and that coordinator's own for the second |
| Two unused fast paths with `--default-settings` or `--offline-site` | Only those in `--unused-paths` |
| Waits of 60 s in CI | 15 s. Three runs on 5 saturated cores reached 12 s, the sum of two gaps between faults, so CI starts it after the other clusters. There it reached 3.3 s. |

Each run had `--psql`, the C1 compiler, and 5 cores of a machine at a load average of 80 to 170.

| Options of `run` | Faults | Queries | Longest wait outside faults | Outcome |
| --- | --- | --- | --- | --- |
| `--seed 5 --seconds 240 --faults retention`, at f17a54ad | 7 | 4,837 | 12.3 s | Passed the earlier rules, with 3 answers that named site 0 |
| The same after that fix | 8 | 4,889 | 12.4 s | Passed |
| `--seed 81 --seconds 280 --faults combined`, at f17a54ad | 7 | 5,458 | 15.5 s | **Failed**: 46 waits |
| `--seed 95 --seconds 130 --faults retention` | 6 | 2,657 | 3.2 s | **Failed**: [38 errors after a recovery](bugs/recovery_fails_waiting_saved_table_query.md) |
| `--seed 3 --seconds 200 --faults membership` | 8 | 4,094 | 5.6 s | Passed |
| `--seed 82 --seconds 135 --crash --offline-site 2`, from 4b4bc3cf | 1 | 2,264 | 10.0 s | Passed, with all fast paths |
| `--seed 7 --seconds 200`, on cores that two other clusters and CI also used | 4 | 3,090 | 23.6 s | **Failed**: 643 waits, not examined further |
| The same without that other work | 8 | 4,035 | 8.0 s | **Failed**: after the kill of all nodes, one answer at a version 46 s old reported 98 s. The cause is unknown. |
| `--seed 62 --seconds 170 --faults power` | 5 | 3,452 | 9.9 s | Passed |

The long waits of the first and third run are backlogs, and no stalls. The cores were at most 3% idle while these drained, and answers kept coming.

- In `retention`, restarted hubs with cold JVMs answered about 30 queries a second while 20 arrived, and the next fault came before the backlog had ended.
- In `combined`, the queries joined a saved table with site 3, which was down twice. Then all coordinators lost power. The 15.5 s are the sum of four gaps, none over 6 s. A swap had pinned each query to a version of its own, so they shared no transfer.

Counting only the longest gap would pass both, and was rejected as a weaker rule.

`zone-aggregates` had missed its 10 s with 12.6 s, at a load average of 190. Its control without a fault took 5.5 s, and starved nodes take about 4 s each to detect a silent hub and to replace the leader. At a load average of 110, one run gave 4.9 s for the kill and 9.4 s for the cut.
The miss of `disk_faults.py` was [a bug](bugs/history_refill_takes_minutes.md).

## Causes, past instants, swaps and membership

The check accepted any stale answer that said so, any refusal, and any wait below the timeout. A cluster that stalled for four minutes without a fault passed.

| Problem | Choice | Rejected |
| --- | --- | --- |
| Faults are 2 to 8 s apart, so few requests lie wholly outside them | A wait counts its seconds outside faults. On a machine at a load average of 300, the longest was 8.6 s of a wait of 61 s. | Excusing some seconds after each recovery leaves no time to check. |
| A lagging site needs a cause | It must have a fault while the query runs. | A fault within the answer's age: an unknown age covers every fault. |
| `load` saw no faults, so it excused everything | `--fault-file`. Without one, no fault is assumed. | |
| A power loss kept the boot id and the monotonic clock | Each restarted node gets both anew, in its own namespaces. | |
| Timers fire on a busy CI machine | CI limits a wait to 60 s. | |
| A planted defect needs certain answers, and one of three short records lacked them | CI plants the defects in a stored sample. | Planting them in CI's own record |

The load now also reads arbitrary past instants, swaps a table with others whose columns have another order, and changes the nodes.
The first two runs with swaps each found [a wrong answer](bugs/table_swapped_back_gives_old_rows.md).

One rule became wider. A role's login may be refused in a fault while the log awaits a hub's confirmation, as it may without a majority. Both are a 57P03 that psql does not show.

Each run had `--psql`, the C1 compiler, and 4 cores of a machine at a load average of 150 to 300. They used successive builds, all with the first swap's fix except `membership`.

| Options of `run` | Faults | Transactions | Queries | Longest wait outside faults | Outcome |
| --- | --- | --- | --- | --- | --- |
| `--seed 3 --seconds 240 --faults membership` | 7 | 3,185 | 4,852 | 5.6 s | Passed |
| `--seed 81 --seconds 280 --faults combined` | 5 | 3,059 | 5,382 | 27.8 s | **Failed**: 153 waits, and [a healthy lagging site](bugs/connecting_site_is_named_as_lagging.md) |
| `--seed 5 --seconds 240 --faults retention` | 6 | 3,155 | 4,828 | 18.4 s | **Failed**: 88 waits, and [an end without 57P01](bugs/busy_session_ends_without_reason.md) |
| `--seed 82 --seconds 135 --crash --offline-site 2`, from 4b4bc3cf | 1 | 1,629 | 2,168 | 14.0 s | Passed |
| `--seed 62 --seconds 200 --faults power` | 5 | 2,258 | 3,901 | 10.1 s | Passed |
| `--seed 7 --seconds 300` | 8 | 3,103 | 5,753 | 11.4 s | Passed |
| `--seed 9 --seconds 140 --faults overlapping` | 5 | 1,908 | 2,908 | 3.4 s | Passed |

The long waits lay in backlogs of up to 1,000 queries that spanned several faults, and the limit was left as it is.
In the `retention` run, 51 answers named a healthy site 0 as lagging after all hubs had restarted, and overstated their age by up to 150 s. By the code, a starved hub's update timed out, and its only bound was a peer's confirmation of version 0. That is open.

## Restoring its strictness

A review found that the newer features had weakened the check. A model that wrote no product code changed these rules.

| Weakness | Now |
| --- | --- |
| null, false, 0 and `[]` were equal in two reads of a query. | JSON texts are compared. Only an absent `excluded_sites` has a default. |
| A lost connection was excused for 10 s after the recovery. | It is excused until the recovery. |
| The age was checked only at sites that a pattern found in the SQL. | With a shared clock it is checked at every site, as the guarantee says. |
| With `exclude`, any stale answer passed unless it named a store, and psql was not checked. | Its wait, a fault of site 0 or an unknown age after a site's power loss must explain it, also over psql. |
| The first version of that rule excused an unknown age in any fault of a site, even a pause. A restarted site keeps its ages, so a loss of them would have passed. | The record has each power loss, which alone stands for a reboot. `lose_age_after_restart` was missed before, and is caught. |
| Any change of rights excused any denial, and `NOLOGIN` any error without a code. | Only a loss excuses a denial. A closed connection needs 57P01. |
| psql's duplicate notices passed, and its last error hid the first. | A duplicate fails, and the first error counts. |
| Dashboards and `exclude` displaced the earlier queries. | They have their own seeds and query slots. |

Three settings weaken nothing. With `hub.aggregate_repeat_count=1000`, a run still reads 15 million rows of columns beside 0.5 million of aggregates.
The power check deletes the nodes' stamps only before the load, and now verifies that they return. The overload scripts' `timeout_ms` of 300,000 is the server's default.

In older records, the new rules report one age of 98 s after a wait of 50 s (0f207382), and one connection that `NOLOGIN` closed without 57P01 (7090449b).
Seed 81 at 8bde44a9 had two answers of unknown age after the power loss of all nodes; the rule's first version reported one of them, which the guarantees allow.

At 805af28c, `--seed 81 --seconds 280 --psql --faults combined` ran on 2 saturated cores: 3 faults, 3,474 queries, and a median wait of 23 s.
No answer was wrong or lost, but the run **failed** two rules. Both causes come from reading the code and the logs.

- One query left out two healthy sites, and named them. They had just moved a connection to a returning hub, and their probe seems to have outlasted `SiteOutages.PROBE_DURATION`.
- Three polls of a role got 401 without a `NOLOGIN`. A sign-in whose commit takes over 3 s gets a session that only its own coordinator accepts.

Both have a fix and a record: [the excluded sites](bugs/hub_restart_excludes_healthy_sites.md) and [the sign-in](bugs/slow_sign_in_gets_local_session.md). No test reproduces the second.

### At 2355c3f2

Two runs with `--psql` passed the strict rules. `hub.aggregate_repeat_count` is now 20,000, since a build must save about twenty times as much as before.

| Options of `run` | Faults | Transactions | Acknowledged queries | Median wait | Longest wait |
| --- | --- | --- | --- | --- | --- |
| `--seed 81 --seconds 280 --faults combined` | 9, with overlaps and power loss | 3,324 | 4,846 | 6.5 s | 101 s |
| `--seed 82 --seconds 135 --crash --offline-site 2`, from 77df4f52 | The upgrade | 1,794 | 2,069 | 0.6 s | 58 s |

The first had 7 cores instead of the failed run's 2, so it does not show that the fixes hold under the same shortage of CPU time.

### At 8bde44a9

These passed the earlier rules, with `--psql`, 4 shared cores and only the C1 compiler.

| Options of `run` | Faults | Site transactions | HTTP queries | Transactions on saved tables and roles | Queries of the restricted user |
| --- | --- | --- | --- | --- | --- |
| `--seed 81 --seconds 280 --faults combined` | 8 | 3,206 | 4,199 | 218 | 641 |
| `--seed 82 --seconds 135 --crash --offline-site 2 --upgrade-from` 77df4f52 | 1 | 1,697 | 1,916 | 63 | 119 |
| `--seed 85 --seconds 110 --offline-site 0 --upgrade-from` 77df4f52 | 1 | 1,382 | 1,628 | 57 | 96 |
| `--seed 84 --seconds 90 --crash --upgrade-from` 9749675 | 1 | 1,024 | 1,237 | 30 | 80 |
| `--seed 83 --seconds 90 --crash --upgrade-from` 0ee5987 | 1 | 972 | 1,198 | 26 | 64 |

At commit 9abef477, the run with seed 82 also passed with `--set retention.materialization=never`.

## Aggregates, exclusion, saved tables and roles

The reviewer was a model that had written none of the product. It then made one change to it, the first finding's annotation.

### What the check lacked

At 7090449b it passed 16 overlapping faults, but `/metrics` showed **no row read from a materialized aggregate, and no kept result**: its
tables were below the hubs' thresholds. It now raises `hub.aggregate_repeat_count`, has 48 days instead of 24, and sends dashboards.
A run then reads 0.5 to 5 million rows of aggregates, and 400 to 1,400 kept results. CI did not run the check at all.

| Problem | Choice | Rejected |
| --- | --- | --- |
| A saved table's commit returns no version | One writer for each set of rows, so its states form a sequence. The oracle tries those that can have been current, and a rule orders them by version. | Selecting the sequence number in each query changes its plan, and fails for an answer without rows. |
| A commit of unknown outcome can apply late | Each transaction inserts its sequence number under a primary key, and is repeated until it succeeds or gets 23505. Grants use that too. | Idempotent statements: a late `GRANT` could follow the next `REVOKE`. |
| A restricted answer can come from the operator's cache | The user sends the operator's queries, and the oracle computes its rows for each set of rights that it had meanwhile. | Checking only for errors |

`plant-defects` caught all 38 defects in a record of combined faults, and the two of a staged upgrade in its record.

### Findings

No run had a wrong answer, a lost query, transaction or saved row, or a read without the right.

- [The upgrade discarded the hubs' reference tables](bugs/upgrade_discards_reference_copy.md). No rule saw that, since site 0 was up; a warning in the log did. Fixed.
- [Measures under date conditions](bugs/upgrade_stops_serving_date_measures.md) were not served for a site that is offline during the upgrade. Fixed since.
- After two outages of all hubs, about 45 queries took a stored version and named four healthy sites as lagging. Fixed, and seed 69 then passed.
- Six delayed answers in three runs were stale despite `exclude`, without a lagging site. A hub that is short of CPU time does not run
  them again. That is now a stated limit, and **the rule was weakened** to forbid only a lagging store.
- The age of some of those answers was overstated by 50 s after the hubs' files had been rolled back. The cause is unknown.

Four reports were the new rules' own errors: `NOLOGIN` ends a running statement with 57014 or a closed connection, and a role's login needs a majority.

### Earlier runs

| Commit | Options of `run`, besides `--psql` | Queries | Result |
| --- | --- | --- | --- |
| 7090449b | `--seed 62 --seconds 240 --faults power` | 3,440 | Two false reports |
| 342a3214 | `--seed 63 --seconds 180 --offline-site 2`, from 77df4f52 | 2,532 | Passed |
| 342a3214 | `--seed 64 --seconds 360 --faults combined` | 5,159 | One false report |
| 0f207382 and the fix | `--seed 65 --seconds 120 --crash --offline-site 0`, from 77df4f52 | 1,699 | Passed |
| The same | `--seed 66 --seconds 120 --crash --offline-site 1 --set retention.materialization=never` | 1,695 | One panel was not served |
| The same | `--seed 67` and `68`, `--seconds 75 --crash`, from 0ee5987 and 9749675 | 856 for the second | Passed |
| The same | `--seed 69 --seconds 300 --faults retention --scale 3` | 4,356 | One stale despite `exclude` |
| 6b27f7f7 | `--seed 70 --seconds 300 --faults combined --set retention.materialization=never` | 3,970 | Three such, and one false report |
| 3bfb6a44 | Seed 69 again | 4,676 | Passed |
| 3bfb6a44 | `--seed 71 --seconds 330 --scale 8 --set hub.pool_mib=96`, with the optimizing compiler | 4,803 | Two stale despite `exclude` |
| babc0700 | `--seed 72 --seconds 360 --faults combined --scale 3` | 5,124 | Passed |
| babc0700 | `--seed 73 --seconds 300 --default-settings --scale 6` | 4,636 | Passed |
| ec62da75 | `--seconds 100`, seeds 74 to 77: `--crash` from 112b7a6f and ee364944, and a clean stop of 0ee5987 and 9749675 | 1,345 to 1,377 | Passed |

Not covered: sessions that stay open across a revocation, `SET ROLE`, renames of saved tables, LDAP, PostgreSQL sources, clocks, schema
and membership changes, and more than four stores. The simulated power loss keeps the machine's monotonic clock.

## At a9b8e0cf

The reviewer was a model that had written none of the product's logic. It had only moved code between classes.
[The manual](../docs/promise-check.md#results) has the six commands and their counts: 12,369 acknowledged HTTP queries,
1,170 psql queries and 17,244 transactions under 47 faults. The first run had 107 stale HTTP answers, all naming the paused
site, and psql got 6 errors and 5 warnings for stale answers. No sampled plan of it had a fragment from several covers.

### The promises, and what the check lacked

| Promise | Before | Now |
| --- | --- | --- |
| Exact for one snapshot, whose version it carries; `min_version` | Checked over HTTP | Exactness also through psql |
| No acknowledged query or transaction is lost; one outcome for an id | Checked | |
| At most 60 s old, or says so | The age ran only to the submission, so a query that waited could hide an old answer. `lagging_sites` was only printed. | Up to `completed_at_ms`; `lagging_sites` during a long pause; 72000 and the warning |
| Overload refuses, and never falsifies | Checked, but a default run has no 429 | A run with a low limit |
| An error fails only its query; timeouts | No such query was sent. | Both, every 2 s |
| An invalid transaction or a reused key applies nothing | Not sent | Checked |
| The ledger's lists add up | Checked, but not against an outside count | |
| A restart costs only deltas | Not checked; the scenarios `columns` and `aggregates` do that. | |

Power loss, partitions, clock jumps, PostgreSQL sources, and membership and schema changes were not part of these runs.

### Findings

- **A psql statement fails if all hubs are down for 5 s while it reads its rows.** The history shows that the query succeeded
  0.15 s before the first hub was lost, and the client got 08006 5 s later, from `PageReader`. HTTP gives a 503, which the client
  retries. The error is explicit, so the requirements hold, but the rule that no query fails does not. **Not fixed**, and the
  run was not repeated. The remedy is to retry until the statement's timeout or cancellation.
- **A transaction key from before an upgrade gets no 409.** 0ee5987 stored no digest of the changes, so 13 of 13 such requests
  returned the old version and applied nothing. The changelog says so, and the check now exempts those keys.
- Three earlier runs at 72296733 and 85fe34be had no violation: seeds 11 and 12, and 13 with `--faults retention`.

My own mistakes: the rules for psql replies were at first not in the list of checks, which a planted defect showed. Both
upgrade runs stopped once at a missing import, before the upgrade, and were repeated with the same seeds. And one planted defect
moved a version back by 5 s, which changed nothing in a record whose last site commit was 6.2 s earlier; it now crosses a commit.

### Changes to `bench/faults` since 1252e44

| Commit | Change | Judgement |
| --- | --- | --- |
| 46b1554e | `hub` leaves first background copies out of the extra bytes. | **Less strict**, since they stayed in the base of the 10%. be13e23e removed them there too. A first copy that the fault itself provokes is still not counted, so the unadjusted percentage is printed. |
| 4c6faf97 | `long-outage` counts all of a store's catch-up, and forbids repeated columns. | The count is stricter: the old one could be 0. The allowance is **larger**: 25% of all earlier transfers, not of one aggregate. |
| 4c6faf97 | `slow-node` has another control before the slow hub. | The limit is the same, but the JVMs are warmer in the faulty runs, so the case is **easier** than before. |

## After the rewrite of the hubs

The store, the engine, the column codec and the scheduler were new. No fault touched retained files or replaced a site's
history, so `--faults retention` and the scenarios `columns`, `aggregates` and `membership` were added. All runs shared a
machine at a load average of 50 to 250. Most had 1 GiB heaps and only the C1 compiler; `coordinator`, `hub` and
`excess_load.py` had 8 reserved cores and the default options. A commit below is the base of the build, without the fix under test.

### Defects

| Defect | Found by | Fix and test |
| --- | --- | --- |
| **Wrong answer.** A roll-up over site-local groups, such as baskets by size, counted a changed date twice. | 1 of 3,338 answers; then 6 in `columns` and 1 in the soak, all of them basket queries | c7dd5e6, `FragmentEvaluatorTest` |
| **Wrong answer.** A reader at an older version could start a newer version's first fetch, and label the cells with its own reference version. | Reading the code. It fits one failure of `StoreSimulationTest`; no cluster run showed it. | 70eb98d, `SiteAggregatesTest` |
| After a restart of all hubs, queries took the version on disk, which counts as stale, although the sites reconnected within seconds. | 195 stale answers in a run without a long outage. The check passed, since they said so. | `RetryPolicy` waits after a hub's return, which left 17. An old confirmation now also causes a rerun, which left 0. `WindowSchedulerTest`, `HubExecutorTest` |
| The first hub to return would get every site, and transfer again what the others had on disk. | Reading the code, after the wrong guess below | It leaves other hubs' sites unread for 20 s. `StandbyTest` |
| `cluster up` failed after 30 s, because the leader keeps a returning hub out of a burst for 60 s. | The first `--faults retention` run stopped there. | `/v1/status` has `excluded`. `WindowSchedulerTest` |

### Runs

| Commit | Command | Outcome |
| --- | --- | --- |
| 7c33754 | `promises run --seconds 420` | 15 faults, 3,405 queries. **One wrong answer.** |
| 3351c12 | The same | 18 faults, 3,417 queries, no violation |
| fe9b253, 579a4b1, 0a33f65 | `promises run --faults retention --seconds 420 --scale 2` | 14, 20 and 23 faults; 3,208, 3,423 and 3,437 queries; no violation. The second read 7,001 times from columns, 485 times from aggregates and 2,333 times from sites, and had 183 column transfers. |
| 7c33754 | `soak.py --minutes 60` | 74 faults, 51,897 commits, all 11,773 queries answered. **One wrong answer** of 1,186 compared. Not repeated after the fix. |
| 9207328 | `faults columns aggregates --sample 0.1` | `aggregates` holds. `columns` met its byte and staleness limits, with **six wrong answers**. |
| 3351c12 | `faults columns --sample 0.1`, its first 6 cases | Hold, including two that had wrong answers |
| 579a4b1 | `faults coordinator`, and `hub` in two parts, `--sample 0.02` | The misses in [faults.md](faults.md#runs-at-commit-0148ddd9). Both parts of `hub` were stopped before their second fault. |
| 579a4b1 | `excess_load.py --cases excess --warm-up-seconds 30 --seconds 60` | See there. The client could send only 29,000 of 127,000 queries, since acknowledgements slowed down. The peak was 402 a second afterwards, so the first peak was not warm. |
| 579a4b1 | `disk_faults.py` | All 365 answers exact; recovery within 3.1 s |
| cf01bbb | `faults membership --sample 0.3 --burst-size 500` | Holds |
| 0a33f65 | `faults offline disk clock --sample 0.2` | Hold |
| cc44987 | `StoreSimulationTest`, 140 seeds, with random delays of up to 6 ms patched into the store and the caches | No wrong cells. In seed 49, the older version that the store had named was unreadable. The scheduler retries that; the cause was not established. |

In the soak, threads, open files, the Raft log (under 9 MB), results and site history stayed level. Retained files grew
from 4.1 to 5.8 MB. A hub's heap did not level off: its minimum in each 10 minutes rose from 65 to 237 MB. After a full
collection it had 160 MB, mostly summaries and code maps, which `hub.pool_mib` bounds, and no window or reader object.

### What went wrong

- The first restart of all hubs in `aggregates` cost 19% of a cold start. I blamed the order in which hubs return. The logs
  showed instead that the overloaded machine had both hubs of two sites excluded as slow, one after the other, and those
  two sites sent the extra bytes. That remains possible. The case now restarts the hubs during the burst, one of them first.
- The last case of `disk_faults.py` no longer read the corrupt `site.duckdb`: its query succeeded. It still does with `sharing=none`,
  probably since the site caches its small table at startup. In a separate run those answers were unchanged, and the site
  refused its next start with a checksum error. The documented XX001 is not exercised.
- The `hub` scenario compares bytes with one control run, and controls now differ ninefold. The likely cause is the time at
  which the policy copies columns. The limit was left as it is.

## The committed check, after the fast paths

The first client, described further down, was never committed. A review found that it could not have caught several defects:

| Gap | Change |
| --- | --- |
| 700 rows a store and 11 query shapes reach no pre-aggregate, key query or partitioned merge | Random queries, lowered thresholds, and a count of each path in the report |
| No NULL key, decimal, overflow, reference delete or update of one column | A new schema and new transactions |
| It ignored row order and further pages | Both are compared |
| A transaction lost after the last answer went unnoticed | The last queries read every table whole |
| A client thread that died left a clean record | That is a violation |
| No cancellation, and no check of a 429 | Both are recorded and checked |

PostgreSQL would be the closer oracle, but the check must run on machines with only Python. So SQLite stores money in
cents, and six rewrite rules cover the dialect. That excludes `avg`, floats and grouping sets, which `DifferentialIT` covers.

These runs used one machine: 8 shared cores at a load above 100, so their waits mean little. All but the upgrade with a
clean stop kept their files in memory. Nodes had 768 MiB heaps and only the C1 compiler. No run had a violation.

| Commit | Options of `run` | Faults | Transactions | Queries acknowledged |
| --- | --- | --- | --- | --- |
| ff84cf7 | `--seconds 600 --seed 1` | 31 | 7,961 | 4,877 |
| 4765b7b | `--seconds 420 --seed 5` | 24 | 5,621 | 3,433 |
| 2ecf0f3 | `--seconds 90 --seed 2 --scale 10 --query-mix additive --queries-per-second 24 --set retention.memory_mib=16` | 3 | 966 | 2,125 |
| 2ecf0f3 | `--seconds 80 --seed 3 --set sharing=window --set admission.max_active_queries=60` | 6 | 1,093 | 704 |
| 490ae58 | `--seconds 100 --queries-per-second 5 --upgrade-from` 0.1.0 | 1 | 1,350 | 542 |
| 2ecf0f3 | `--seconds 60 --seed 4 --crash --upgrade-from` 0.1.0 | 1 | 786 | 498 |

The first run had 98 stale answers, each naming the site that was down. It took these paths:

| Evidence | Path and count |
| --- | --- |
| `/metrics` of sites | Transfers from pre-aggregates 290, from rows in the Java engine 1,784, from changes 1,395, in SQL 10,070 |
| `/metrics` of hubs | Roll-ups 38,491, with 2,118 SQL fallbacks; partitioned merges 791; diffs 2,517; log replays 4,224; 36 samples with spilled cells |
| `/metrics` of coordinators | Key queries that restricted a fragment 1,067; violated dependencies 3 |
| 293 plans | Several covers 105, partitioned 75, semi-join 42, top N 39, site-local subquery 37 |
| Logs | Slow hubs excluded 2 |

The run at 4765b7b also had 4 plans with a reduction to dates. `plant-defects` caught all 16 defects in the first run's record.
They alter the record, not the product.

What went wrong:

- The first run reported 20 wrong answers. The checker compared row order for a `LIMIT` in a subquery. With that
  fixed, the same record passes.
- Retention hides the sites' fast paths: once the hubs hold the additive covers, pre-aggregates are hardly read until
  the hubs restart. Derived roll-ups scanned only 2,608 cells in the full mix, and 40,127 in the additive one. Hence the
  runs with that mix and with `sharing=window`.
- `retention.memory_mib=1` is too small, since dictionaries do not spill. A hub logged that the distinct keys exceeded
  half of it, and did so at 16 MiB and scale 10 too. No query failed.
- At 4765b7b, 89 standby reads failed with "The segment is not in its table", and the peer listed the offers again. No
  query failed. The likely cause is that `StandbyCopier` registers a segment before its blocks arrive, so
  `pinByGlobalId` can return an unfinished copy.
- One run was discarded, because the machine's disk filled up and the client could not write its record.

Only the final dump of a table has several pages, so paging during a fault is not tested. Nor are partitions, clock
jumps and power loss on one machine.

## The first check, on separate machines

It ran before the fast paths, on machines that lose power.

### Method

- 3 coordinators, 3 hubs, site 0 and 4 stores, each on its own virtual machine, with default settings and unshaped links.
  A power loss drops every write that was not synchronized. The client has its own machine, and its clock is never changed.
- The data is small: 700 sales a store, an append-only event table, and two reference tables that change every second.
- The load is 10 queries a second, a burst of 120 every 11 s, and about 38 transactions a second. Eleven query shapes
  cover sums, counts, MIN and MAX under deletes, distinct counts, reference joins and subqueries.
- A shipment commits at one store, and its delivery at another with `min_version`. Some queries then ask for that version.
- The client records every exchange and retries with the same key. At the end it reads every id again at a random
  coordinator, and resubmits a fifth of the keys.
- The oracle is SQLite, fed with the acknowledged commits in version order. On an altered record, the checker caught a
  dropped commit, a changed answer and a falsified age.

The full sequence takes 8 minutes: power loss of each coordinator, a hub, a store, site 0, and then of all nodes (three
steps, one for each role); two-way and one-way partitions of the coordinators; a hub cut off from everything, and from the other
hubs only; pauses of each coordinator and a hub; an empty and an old coordinator disk; an empty hub disk; a store that
starts empty and is then restored; a store cut off for 78 s; and clock jumps of -180 to +300 s on every role.

| Run | Commit | Faults | Transactions | Queries acknowledged, and exact | Stale |
| --- | --- | --- | --- | --- | --- |
| 1 | d7e0307 | The full sequence | 17,422 | 10,083 | 380 |
| 2 | eb2a276 | Partitions between hubs, each coordinator cut off from the hubs, power loss of all sites, site 0 cut off for 72 s | 7,475 | 4,347 | 193 |
| 3 | 8f94134 | The full sequence, and each coordinator cut off from the hubs | 18,910 | 10,837 | 381 |
| 4 | 310164c with the suspended candidacy described below | Each coordinator cut off from the hubs, power loss of all nodes, an empty coordinator disk | 2,697 | 1,858 | 0 |

The full sequence did not run again after the two changes to the query log that followed run 3.

### Promises

| Promise | Observed |
| --- | --- |
| An answer is exact at its version | Held for all 27,125 answers. |
| No acknowledged query is lost | Held. None failed either. |
| No acknowledged transaction is lost or applied twice | Held. Each transaction appends an event that later answers count, and a repeated key returned the same version. |
| One id for a key, and one answer for an id | Held, also after power loss and wiped disks. |
| `min_version` orders writes and reads | Held, also during clock jumps. No answer had a delivery without its shipment. |
| An old snapshot says so | Held. Every answer past 60 s was marked and named the site that was cut off. |
| An empty store serves nothing | Held. It refused writes with 503, and logged how to recover. |
| The ledger's lists add up | Held in all 422 samples. |
| The ledger keeps its totals | **Failed** in run 1. Held from run 2. |
| Service resumes within 3 s of a leader's failure | The longest gap between answers was 2.9 s after a power loss, pause or partition from the other coordinators. Single queries waited up to 3.8 s, including the client's timeouts. **Missed** when the leader loses only the hubs: 5.8 s. |
| A hub's failure adds at most 5 s | **Failed** in run 1 for a partition between hubs. From run 2 the longest wait was 3.3 s. |

After power loss of all nodes, answers stopped for 17 to 21 s, of which 2 to 4 s passed before the restart. While a store
was cut off, queries with a `min_version` waited for it, up to 78 s. The others waited at most 5.2 s in run 3.

### Defects

1. **A power loss erased a site's ledger**: 57,406 bytes became 0, because appends were never synchronized. They are now.
   No automated test covers this, since killing a process keeps the page cache.
2. **A partition between hubs stopped most queries until it healed** (waits of up to 11.8 s for 10 s). The leader reached
   every hub, so it retried the same plan. Heartbeats now list unreachable peers, and the leader uses a fully connected subset.
3. **A leader that lost only the hubs stopped all answers until the partition healed** (11.1 s for 10 s). It now steps
   down if another coordinator reaches a hub. The first fix passed its test and gained nothing (10.9 s): the node stepped
   down four times and won each election. The guess that Ratis delays a former leader's candidacy was wrong for a
   requested step-down. Dropping its vote requests for 5 s gives 5.8 s: about 2.5 s to detect the silence, 1 s of checks,
   and then the election and the new plan.

### A difference that is not a defect

With one store's clock 180 s ahead, 8 answers in run 1 and 32 in run 3 omitted a commit older than their `staleness_ms`, at
a site that the query does not read. The age covers only the sites that a query reads, and the docs now say so. The
checker reports the two cases separately, and found none at a site that was read.

### Not tested

Overload and 429, cancellation and timeouts, the PostgreSQL protocol and source, results of several pages, large
transfers, slow or lossy links, full disks, a store with an old disk, membership changes, five coordinators, and the
ledger against an outside count of bytes. Each timing comes from one or two runs.

## The runs at commit a9b8e0cf

At commit a9b8e0cf, no run had a wrong answer, a lost query or transaction, or an understated age. **One rule was violated:**
a psql statement failed with 08006, because all hubs were killed just after its query had succeeded, and a page's read is
retried [for only 5 s](../docs/postgres-protocol.md#statements). Each run had 6 shared cores of a 32-core AMD EPYC machine at a load
average of 42 to 94, so its waits mean little.

| Options of `run` | Faults | Transactions | HTTP queries | psql queries | Violations |
| --- | --- | --- | --- | --- | --- |
| `--seed 21 --seconds 480 --psql` | 18, of all 16 kinds | 5,925 | 4,328 | 475 | 0 |
| `--seed 22 --seconds 480 --psql --faults retention --scale 2` | 17, of all 13 kinds | 6,689 | 4,386 | 477 | **1** |
| `--seed 23 --seconds 90 --upgrade-from` 0ee5987 | 1 | 1,041 | 816 | | 0 |
| The same with `--seed 24 --crash` | 1 | 1,065 | 823 | | 0 |
| `--seed 25 --seconds 100 --psql --set sharing=window --set admission.max_active_queries=60` | 5 | 1,214 | 932, and 968 refusals | 99 | 0 |
| `--seed 26 --seconds 120 --psql --query-mix additive --set retention.materialization=never` | 5 | 1,310 | 1,084 | 119 | 0 |

The last four had `CARPOOL_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`. `plant-defects` caught all 21 defects in the first record.

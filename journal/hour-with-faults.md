# An hour of 276,000 queries with faults

The question was whether every query ends, and whether memory, threads, files and disk level off. A tester who had written none of the code ran it on commit 35854ba2, with its own load and checker:
900 users over HTTP, 85% of them dashboards, committing stores, about 100 random faults, short retention settings and the launcher's JVM options. The cluster was small, on five cores that other work shared.

- All 276,503 queries ended. The 274,253 answers equalled the oracle's. No outcome changed or expired early, and no age was understated.
- 1,860 timed out, of which 1,357 fell into the first four minutes, when the cores were starved. There, 120 outcomes came over 8 s after their timeout.
- It found [inherited_run_awaits_lost_window](bugs/inherited_run_awaits_lost_window.md).

| Node that never restarted; minutes 0 to 10, 50 to 60 | Resident MiB | Threads | Files | Mappings | Disk MB | Live heap at minutes 13, 45 and 59, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Coordinator | 597, 669 | 76, 69 | 124, 129 | 537, 526 | 22, 36 | 62, 76, 86 |
| Hub | 846, 1,300 | 68, 69 | 107, 108 | 515, 517 | 4, 18 | 92, 202, 219 |
| Store | 236, 282 | 44, 45 | 79, 80 | 305, 309 | 2, 8 | 24, 30, 33 |

Threads, files and mappings were level. Memory and disk were not. The run's class histograms and directory sizes were later compared with the code, and **each large growth has a bound that the run had not reached**. No longer run has confirmed that.

| What grew | Bound |
| --- | --- |
| The hub's heap: mostly arrays, together with the entries of patched dates, projected chunks and kept results | Their caches share `hub.pool_mib`. The arrays' owners are inferred from those counts. With a pool of 16 MiB, another hub's arrays stayed level but for one sample. |
| That hub's 6 MB in eight minutes: mostly the index of result pages. The first hub's `results/`. | A page stays for `query.retention_ms`, 10 more minutes, and up to 5 for its file. The directory was level from minute 30. |
| The confirmed versions of the reference tables; a store's changed dates by version | 10,000 and 8,192 entries |
| A store's commit log and DuckDB's WAL, about 3 MB each | A segment of 4 MiB, and DuckDB's checkpoint at its default of 16 MiB |
| The coordinator's history, 10 MB | `history.max_mib`, which was 16 |

The coordinator's 24 MB of heap were not attributed.
Once, a restarted coordinator refilled its query history for 180 s, which was not examined.

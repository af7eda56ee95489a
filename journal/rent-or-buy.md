# When to fetch a wide aggregate

**Problem.** Sharing within a window saves 1.2x. The rest has to come from fetching wide aggregates before the queries
that will use them, without hurting a workload that has no overlap.

**Method.** The planner ran offline on the standard templates (seed 1) with the statistics of 8 stores of 25,000 lines a
day and 2 warehouses. Figures are its own *estimates*, in kB a site, without calibration, deltas or requests, from single
runs. They rank policies; docs/performance.md has measured bytes. Unshared: 42,745 in the first hour, 345,756 in eight,
19,470 for the drifting hour and 1,001 for the low-overlap hour.

| Change, cumulative | Multiplier | First hour | 8 hours | Eighth hour | Drift |
| --- | --- | --- | --- | --- | --- |
| Future rent is a multiple of past rent; every common measure on every candidate (an earlier cost model, unshared 47,881) | 6 | 11,428 | | | |
| A need is worth at most its narrowest cover; candidates also without the common measures | 12 | 10,534 | 18,597 | 613 | |
| | 6 | 8,898 | 18,004 | 1,126 | 8,296 |
| | 3 | 6,282 | 14,221 | 558 | 7,200 |
| New covers for sums always carry the common measures | 3 | 6,238 | 14,264 | 697 | 7,393 |
| | 2 | 5,697 | 13,208 | 634 | 6,744 |
| Only aggregates with the common measures are extended | 4 | 6,648 | 15,141 | 815 | 7,942 |
| **Chosen** | 2 | 5,757 | 12,742 | 372 | 6,743 |
| | 1.5 | | | | 6,328 |

## Wrong guesses

- **A high multiplier.** A recurring workload seemed to justify buying at a sixth of the price. It bought intermediate
  aggregates that wider ones then replaced. Every step down to 2 was better. 1.5 was better still on the drifting
  trace; its 8-hour result was not collected, so lower values remain worth trying.
- **Counting all rent towards any cover.** Daily totals, which cost almost nothing to retain alone, paid for four sums on
  the customer aggregate. On a real cluster that one transfer was 30 MB of 80. Hence the cap at the narrowest cover.
- **The narrowest measures.** With the cap, the product aggregate was bought without cost, and bought again with it. A
  further measure costs about 2 bits a cell, so it is now always included.
- **Spending the budget on the second-best purchase.** We suspected that it kept the best one unaffordable, and
  the planner now saves up. On the small random workload that raised the suspicion, the total did not change.
- **Every amount comparison as a key.** The low-overlap trace has unique bounds, so each query made a new need, and
  windows took up to 8.6 s to plan. Only comparisons with 0 are keys now, and a family keeps at most 600 needs.

The savings guard costs little: raising its allowance from 2% to 50% changed 8 hours from 14,221 to 14,031 at multiplier
3. With the guard, the low-overlap hour is 1,002.

## Search time

For 2,000 distinct queries and 640 sites, over half of the search went into evaluating options that could not pay, and into
matching each fragment to each undated option. Options whose members' shares add up to at most 1 are now skipped, and
coverage is cached by interned need. Keeping a family's candidates across windows cut the planning of 8 hours from
126 s to 27 s, on differently loaded machines. A freshly started leader still missed its 700 ms budget in the interpreter
and shared little (665 queries, 543 transfers), so coordinators of larger clusters plan made-up queries at start.

`OptimalityTest` compares the window search with every partition of 8 fragments: 1.007 times the optimum in total over
30 cases, but 8.4 times in the worst single case, whose cause was not investigated.

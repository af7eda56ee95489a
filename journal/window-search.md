# The window search

**Problem.** A burst of 2,000 distinct queries for 640 sites must be compiled, shared and placed in 1 s on 8 cores, with
bytes near those of an unlimited search, and without more scans than a one-core site can run.

## The first version

For 2,000 distinct queries and 640 sites, over half of the search went into evaluating options that could not pay, and into
matching each fragment to each undated option. Options whose members' shares add up to at most 1 are now skipped, and
coverage is cached by interned need. Keeping a family's candidates across windows cut the planning of 8 hours from
126 s to 27 s, on differently loaded machines. A freshly started leader still missed its 700 ms budget in the interpreter
and shared little (665 queries, 543 transfers), so coordinators of larger clusters plan made-up queries at start.

## Masks and parallel evaluation

For 10,000 queries, 68% of the samples were in the set cover: it cloned bit sets for each containment test, and looked up
each request's need and sites in hash maps. Members now carry fixed-length masks, options are evaluated in parallel, and
size estimates are memoized. Planning in a cold JVM fell from 7.4 s to 2.7 s, with the same bytes (single runs, load
average about 60). `full` also searched twice, to reserve a budget for speculation; it now invests first and searches once.

The budget used to include push-down, which every plan needs. A cold JVM spent it there and then shared nothing: 1,416 MB
in 1,513 covers, against 1,058 MB in 423. The budget now starts with the search.

## Warm-up

`WarmUp` plans 2,000 made-up queries when a coordinator starts. Alternating runs of a first burst of 2,000 queries for 640
sites, on 8 cores of a machine with a load average of 88:

| | Compile, ms | Plan, ms |
| --- | --- | --- |
| Without | 2,528; 2,401 | 1,001; 1,071 |
| With | 1,023; 1,115 | 496; 456 |

It costs 25 CPU-seconds, and stays. Half again as many queries, of more varied shapes, did not lower the burst's CPU time.

Compilation is now the larger part, and its profile is flat. At a load average of 120, later passes took 0.8 to 1.4 s to
compile and 0.36 to 1.2 s to plan 2,000 queries; the best pass used 5.2 CPU-seconds. One pass of six hit the deadline, at 19% more
bytes. For 10,000 queries the third pass of a JVM took 2.5 s and 1.0 s, the second 5.2 s and 1.0 s.


In all, the warm-up takes about 25 CPU-seconds, and shortens the first burst by over a second.

## The price of a scan

A cold burst of 2,000 queries on 10 sites, estimated:

| Bytes for each scanned row | MB | Covers |
| --- | --- | --- |
| 0 | 16.7 | 518 |
| **0.0005** | 16.9 | 412 |
| 0.002 | 22.6 | 273 |
| 0.005 | 22.7 | 190 |

## The optimum on small cases

`OptimalityTest` compares the search with every partition of 8 fragments. Its worst window was 8.4 times the optimum. The
test was at fault: its optimum joined reference tables at the sites for free, while the planner counted the 40 kB column
for each site and shipped keys. The test now distributes the columns first.

That exposed a real case of 7.8 times: the new price of scans bought a daily aggregate of 43 kB to save one scan of a
year. A few scans load no site, so that price now applies only to windows with more than 20 unserved fragments. Over 200
windows, the worst is 1.009 times the optimum, and the test asserts 1.1.

## Accuracy of the cost model

In `CostModelAccuracyTest`, the uncalibrated estimates total within 5% of the encoded bytes, and single transfers are
estimated at 0.2 to 3 times their size.

## The price of a transfer

A cold burst at 32 stores had 23,000 transfers. At one store, half were under 60 bytes, and each cost the site and the hub about 5 ms. The planner priced one at its 60 bytes of framing.
These are `simulate`'s estimates for that burst with all templates, as three windows and with equal stores. Without a search it has 30,800 transfers and 74 MB.

| Bytes for each site of a transfer; for each row | Transfers | MB |
| --- | --- | --- |
| 0; 0.0005 | 21,000 | 70.6 |
| 1,000; 0.0002 | 15,400 | 66.9 |
| **At most 2,000 and the window's mean size; 0.0005** | 14,100 | 67.4 |
| 3,000; 0.0005 | 12,500 | 71.1 |
| 6,000; 0.0005 | 10,400 | 73.6 |
| 10,000; 0.001 | 9,400 | 83.5 |

Bytes first fall, because the wider transfers of one window serve the next. Encoding costs a site about 1.2 µs a byte, so a higher price would gain little CPU time.
The price rises from 100 to 300 fragments that are unserved or in flight, so smaller windows still minimize bytes. Its limit by the mean size keeps a burst of tiny results within twice its estimated push-down.
The roofline is one window: with unequal stores, it had 14,000 transfers without the price, and 7,400 at 3,000 bytes for 11% more bytes. [The cold burst](cold-burst.md#fewer-scans) has the measured runs, in which bytes did rise.

## The cost model

Sites report row counts, each column's distinct count and entropy, and the distinct count of each pair of
columns within one day. The model fits a Zipf distribution to each key, corrects it by the pair counts, and derives the number of cells and the bits
for each. A key that is constant in a transaction, such as the customer, is drawn once for each transaction that the filters keep. Observed transfers then calibrate each shape of definition. `CostModelAccuracyTest` compares uncalibrated estimates with encoded bytes.

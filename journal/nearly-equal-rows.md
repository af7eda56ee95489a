# Nearly equal rows at two sites

A delivery line nearly always repeats a shipment line. Sending one side and the difference was measured, and not built.

Column transfers of every site table of `carpool generate --stores 8 --days 430 --products 40000 --lines-per-day 25000`:

| Table | Rows | MB |
| --- | --- | --- |
| `sales` without `line_number` | 86.6 million | 162.5 |
| `stock_daily` | 9.9 million | 3.49 |
| `deliveries` | 747,239 | 0.84 |
| `shipments` | 754,280 | 0.76 |
| `stock` | 0.36 million | 0.74 |

Of the shipment lines, 7,041 have no delivery line, and 30,271 have one with another quantity. The difference has an entropy of 0.43 bits a line, or 0.04 MB. So an ideal code saves 0.80 MB: half of the two tables, and **0.5% of all column bytes**. A chain with one delivery line for every five sales lines would save about 9%.

## Design

Neither site has the other's rows, so the store must encode without knowing the difference.

- **Rateless set reconciliation** would save almost nothing. The sets differ in 67,583 rows. At an assumed 1.35 symbols of 8 bytes each, that is 0.73 MB, because a plain line costs only 9 bits.
- **Hashes of small buckets** would save about half. The hub names the shipments that it holds for a store. The store splits each by a hash of the product into buckets of about 8 lines, and sends 16 bits for each: 2 bits a line. The hub requests the 28% of buckets that differ: 2.5 bits a line. A cryptographic digest of each range verifies the result, with a plain transfer as the fallback. These figures are calculated.

That is 0.25% of the column bytes here, for two more round trips, a way to find matching tables, and traffic between hubs.

# Extracts

A `COPY` of 10 million rows failed at 256 MiB, took 140 s once the whole cluster had been restarted with a higher limit, and could not write Parquet.

## One stored result, or many

| Option | For | Against |
| --- | --- | --- |
| The gateway splits the query by site or date, and runs the parts at one version | The first row comes early, the hubs and the coordinator work at the same time, and the input needs no memory limit. | Only for queries without order, aggregation or a join across sites. It needs a date restriction in every submission, and a rule for its size. |
| **One query, whose pages spill to disk** | Any query, and the same failure handling as every result | The first row comes after the last is stored. The compressed input must fit `hub.max_fragment_mib` and the merge hub's heap. |

The first was not built. `as_of_version` or a repeatable-read transaction lets a user split a larger extract in that way.

DuckDB could have written the Parquet file, but only to a file, after the whole result, and on a coordinator's disk. The encoder uses the library's Thrift structures, and streams row groups of at most 4 MiB.

## Where the time went

20 million rows of five columns, with all nodes and psql on three cores of a machine at a load average of 60 to 160. CPU time in microseconds for each row:

| Change | Hub | Coordinator |
| --- | --- | --- |
| Before; 73 s | 2.0 | 2.2 |
| Batches of 10,000 rows instead of 131,072, short texts without a native call, and pages compressed on other threads | 1.2 to 1.4 | |
| Pages decoded and encoded ahead on other threads, and no stream for each value's quoting; 34 s | | 1.8 |
| Decoded rows not kept in their page | | 0.7 |

The second coordinator step gained far less than expected, because 58% of its time was garbage collection. Each page cached its decoded rows, and stayed reachable for seconds after its use, presumably from its call's timers.

The first version also left the row iterator unconsumed, so the simple protocol sent every row again after the `COPY`. psql only warned about it.

52 million rows with heaps of 1 GiB take 61 s as CSV and 66 s as Parquet, which misses a million rows a second by 15 to 20% on those three cores. The hub takes 45 s of that. Its one consumer thread reads DuckDB's text at about 0.7 microseconds a row, and is the next bottleneck; formatting the columns in Java, on all workers, would remove it.

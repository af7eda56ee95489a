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

52 million rows with heaps of 1 GiB then took 61 s as CSV and 66 s as Parquet, which missed a million rows a second by 15 to 20% on those three cores. The hub took 45 s of that, which was put down to its one thread that reads DuckDB's text.

## Bytes instead of strings

**That guess was only a part of it.** Once the hub read the text as bytes, a profile of its 87 CPU-s had 7 s in that reader. DuckDB took 22 s for the residual on the same thread.
The fragment took 33 s: it has all five columns as keys, so its groups exceeded the memory pool, and DuckDB grouped every row again.

The same 52 million rows on three cores. The load average fell from 230 to 25 during these runs, which makes the earlier CPU times too high, so the gains are upper bounds.

| Change | Gain by itself | Cost |
| --- | --- | --- |
| The hub writes a page's JSON from DuckDB's vectors, without a String for each value. | The reader takes 0.14 microseconds a row. The earlier 0.7 included DuckDB's 0.4. | None. Pages keep their format. |
| The coordinator reads a page as ranges of one array, and writes lines to a plain array. | 0.7 to 0.33 microseconds a row. With a Netty `ByteBuf`, the lines alone took 0.25 instead of 0.09. | None |
| A fragment with the date as a key, which exceeds the pool, is encoded every few blocks without a merge. | 33 to 6 CPU-s; the hub's peak memory from 2.4 to 1.4 GiB | A key can repeat within a site. The failed first attempt still takes 1.4 s. |
| A large residual without `ORDER BY` streams from all of DuckDB's threads. | About 7 of its 27 s move to other threads. | Its row order varies. |
| A weight expands with `repeat` instead of `range`, which counts in 128 bits. | 299 to 52 ns a row in DuckDB alone; at most 2 s of the export | None |

Together they give 33.5 s. The roofline is the 63 CPU-s of the hub and the coordinator on three cores, or 21 s, without psql.

Two changes gained nothing that could be measured. A `streaming_buffer_size` of 16 MB was removed again: the thread that fetches still did most of DuckDB's work, presumably because each fetch first refills the buffer.
A bulk copy of the vectors' entries stayed, since it is no more code.

That thread still takes 20 s, two thirds of it in DuckDB. One statement for each part of the input would spread it over all workers, but the hub would have to be told that the residual treats each row alone.
An extract without the date column or the primary key is still grouped in DuckDB, and was not measured.

## Memory and the limit

One file of each format had exactly the rows of the source files. The peak resident memory was 1.4 GiB at the hub and 0.6 GiB at the coordinator.
The hub takes 45 CPU-s and the coordinator 18, so three cores allow 2.5 million rows a second. One thread of the hub [takes 20 s](extracts.md#bytes-instead-of-strings). An export of 117 rows takes 10 to 25 ms.

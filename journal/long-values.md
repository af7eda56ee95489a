# Long values at a site that follows PostgreSQL

DuckDB handles 2,048 values of a column together, also in a checkpoint, and ends the database if that runs out of memory.
The embedded source refuses the rows that would cause this. A replica cannot refuse what its store has committed.

| Option | Result |
| --- | --- |
| Smaller batches, and a join for unchanged values | Bounds the heap, but not a scan or checkpoint of the table: 2,048 scans of 256 KiB take 1 GiB. |
| More memory when needed | Takes the memory of the store's database, up to 32 GiB for one column. |
| Invisible filler rows between long ones | Every statement must know of them, and a backfill cannot insert them. |
| Parts in a second DuckDB table | Reassembling them needs a join in every scan, or a query inside a function. |
| **A file for each value, and a reference in the table** | Chosen. |

A value of over 16 KiB goes to a compressed file that is named by its digest. Equal values have equal references, so a table without a key
matches its rows without reading a file. The files are synchronized before the transaction that refers to them commits. An hourly sweep deletes
those to which neither a table nor its history refers.

Only a column that has ever had a reference is read through the function that loads them, so other columns keep their filters and zone maps.
The size of a vector is checked first. DuckDB then allocates it as an argument, which the function overwrites: the first version used the driver's setString,
which ended the site at the memory limit.

The sample for the columns' transfer costs has only 256 rows of such a table. An ordinary one took 3 GiB for 21,000 values of 64 KiB.

**Cost:** An inode and an fsync for each long value. Such a column is not in the site's segments, and filters on it are not pushed into its scan. A query that reads many very long
values still fails, now with 54000. The long values of an earlier release stay in the table until their row changes, or the site copies again.

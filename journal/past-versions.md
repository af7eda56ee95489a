# Past versions

Finance could not repeat yesterday's number. Sites already kept 8 days of history for outages, and a repeatable-read transaction already pinned a version, so the first idea was only to expose that pin.

## How a hub reads an old version

| Option | Problem |
| --- | --- |
| The ordinary pinned read | From reading the code: the hub extends its change log back to the version, and drops a table whose log passes three times its limit. A miss can start a copy of columns at the old version, and the read adds revisions to retained aggregates. One query on last week could so make a hub transfer today's data again. |
| Hubs keep 7 days of log | Every hub pays memory for a rare query. |
| The hub decides by the version's age | An outage's version is old too, and needs the retained data. |
| Use held columns where they are readable, and the site otherwise | The engine would move its materialized aggregates to the old version. |
| **A flag on the window: plan without sharing, fetch from the sites, keep nothing** | Chosen. It costs the bytes of push-down, and needs every site. |

On two stores with 20 million sales lines, 12 query shapes at three versions, with deletes, updates and moved products in between, repeated all 36 answers over the PostgreSQL protocol. They took 0.02 to 0.6 s and 0 to 158 kB each, and the current queries afterwards transferred 0 bytes.

The first reader stored the fetched cells without their date column's name, and returned every date as day 0. The hub's differential test found it.

## What else can change an answer

The sites refuse a version that their history lacks, and the leader one with a removed or copied site. Four cases would still have given another answer silently:

- A table or column that was dropped and added again is empty at the old version.
- A replaced view, or a saved table that dbt has swapped by a rename, has another meaning.
- A saved table is empty before its creation, which is right for a repeatable-read transaction.
- After a restore of the whole cluster, the sites lack the commits of the lost answers.

The log now records the first snapshot version after each name's last replacement, and the time of a restore's confirmation. Refusing every view that is newer than the version would have been simpler, but an answer can have a version from before its view's creation, and must stay repeatable. A new name cannot have had an answer, so it is allowed.

The period is `site.history_retention_s` itself, and not a second setting of 7 days, which could have been raised without effect. `reference.retention_s` now follows it, instead of one day.

# A dense store that follows PostgreSQL

## Question

Does a site with 2 cores and 4 GiB follow a dense store through an update of 10 million rows and a new copy? No large store had been loaded into PostgreSQL before.

## Method

```sh
python3 bench/overload/postgres_site.py --directory cluster --data data --database pg --days 365 \
  --cpus 12,13 --site-cpus 10,11 --cgroup /sys/fs/cgroup/memory/PARENT/site
```

The store had **365 days instead of 730**, at 300,000 lines a day: 109 million rows. PostgreSQL 15 alone takes 15 GB for those, and the disk had no room for twice that.
A cgroup limited the site to 4 GiB, with its page cache; its heap was 1 GiB. PostgreSQL, the hub and the coordinator shared two other cores, without a shaped link.
A till committed five times a second, and one query arrived each second: a report over all days, one product's total, or the day's count. The machine had a load average of 50 to 460, so the times are upper bounds.

## Results

| Phase | At 35854ba2 | With the [copy in runs](bugs/large_copy_fills_disk_and_memory.md) |
| --- | --- | --- |
| First copy; then its segments | 894 s; 153 s | 959 s; 186 s |
| Waits afterwards: median, p90 | 0.02, 0.08 s | 0.06, 0.68 s |
| Update of 10.4 million rows in one transaction: from its commit to the first answer with it | 218 s | 262 s |
| Longest wait meanwhile; stale answers | 212 s; 86 of 284 | 250 s; 107 of 354 |
| Waits afterwards | 0.02, 0.06 s | 0.03, 0.10 s |
| New copy | **Failed** in its sort after 776 s, with 20 GB spilled | 764 s, and then 120 s of segments. No sample found a spill. |
| Longest wait meanwhile; stale answers | | 760 s; 476 of 761 |
| Waits afterwards | | 0.01, 0.02 s |
| The site's anonymous memory, at most | 2,525 MiB before the new copy | 2,924 MiB, and 3,143 with its mapped files |
| Answers | Not compared, since the run was stopped | 1,555 equalled PostgreSQL's at their versions. **One query was refused** with 429, at 128 waiting ones, so the script exited with 1. |

Each column is one run. In the second, the site and PostgreSQL had a raised CPU priority from about the start of the new copy, and the load fell to 50, so the last waits are not comparable with the first.

## What remains

- A copy reads about 125,000 rows a second on one thread, half of it parsing and half appending. A dense store of 730 days would be unavailable for about half an hour, by extrapolation.
- Queries that need the site wait for the whole of a large transaction, since it is one version, and later ones follow it.

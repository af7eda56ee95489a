# A site's memory and start-up

## Problem

A site with 120,000 rows took 209 MiB resident after its import and 185 MiB after a restart, against a target of 150.
Its start took 9.5 CPU seconds. Both limit how many sites fit on one machine, and a one-core store pays the CPU time
for compilation during its first burst.

## Options

The figures are single runs on a busy machine. Variants ran side by side, as sites of one cluster with the same rows.

| Change | Gain | Kept |
| --- | --- | --- |
| Read PKCS #8 keys with the JDK instead of Bouncy Castle, configure Logback in code, skip the other commands' options | 185 to 165 MiB after a restart; not measured apart | Yes |
| No relocation of the class archive, and native heap trimming | 165 to 148 MiB after a restart; 193 to 176 MiB after an import | Yes |
| C2 thresholds 10 to 20 times higher | C2 takes 0.4 s instead of 2.7 s in the start, and 1.2 s instead of 5.0 s up to the end of a burst of 600. Hot loops still reach them at once. | Yes |
| C1 thresholds 5 times higher | C1 takes 0.6 s instead of 1.1 s in the start | No longer: they cost [a cold burst](cold-burst.md#a-new-process) 1.2 s |
| C1 alone | 8 MiB, and 1.6 s less than the higher C2 thresholds up to the end of that burst | No: scans and the codec need C2 |
| One jemalloc arena in DuckDB | 169 to 150-158 MiB | Yes |
| jemalloc without decay time and thread cache | 32 MiB, but the scans' CPU time doubles | No |
| `background_thread:true` in jemalloc's variable | Nothing: some sites stayed 10 MiB above the others | No |
| DuckDB's `allocator_background_threads` | 144-159 to 138-139 MiB | Yes |
| Leave Ratis and Parquet off a site's class path | 1 MiB of heap | Yes |
| A full collection when the process becomes idle | Not measured alone. It returns the heap that a burst leaves behind. | Yes |

An idle site now takes 138 to 140 MiB, of which 59 MiB are shared pages of the JVM and DuckDB. After a cold burst it takes 160 to 190 MiB.

We first blamed the heap and the compiler for the difference between an import and a restart. It was memory that DuckDB had freed.

## AOT cache

| Variant, after a restart | Resident | Private | CPU of the start |
| --- | --- | --- | --- |
| No cache | 148 MiB | 93 MiB | 6.3 s |
| Cache with class linking | 163 MiB | 89 MiB | 4.9 to 5.3 s |
| Cache without class linking | 150 MiB | 76 MiB | 4.7 s |

The cache does not lower the resident size, but makes more of it shared. Linking loads every recorded class at the start, so sites went without it. They [now use it](site-cpu-time.md#changes).
Replaying the method profiles changed a site's CPU time up to the end of a burst from 13.5 to 13.3 s, so sites skip that too.
A hub's start and first burst took 25.7 CPU seconds instead of 32.3, and a coordinator's 30.7 instead of 34.5.

The JVM refuses a cache if the order of the jars or a modification time differs, and `cp -r` changes both. The launcher therefore sorts the class path and gives the jars a fixed time.
That would hide a rebuilt jar of the same size, so the cache's directory is named after a checksum of Carpool's jars and the JDK's version.
Training takes 40 s on a busy machine, so a build in the checkout does not include it.

[cold-burst.md](cold-burst.md) has the later changes: C2's inlining and loop options, and a heap that grows faster while the site is busy.

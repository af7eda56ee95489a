# The change log codec

## Problem

After convergence a store sends only its change log: about 15 sales lines and 30 stock images in a version. The chunk codec spends most of that on values that the hub has seen before, and on learning its models anew.

## Options

- **The column codec with persistent models.** Not built. It plans on a large sample, and cannot read another table.
- **Predicting from the hub's segments.** Not built. It would know every price at once, but the site would have to know exactly what the hub holds.
- **Row by row, with rules ranked by their hit rates.** Chosen. It needs no plan. Both ends keep up to 32,768 recent rows of each table.

Payload bytes for a version of 12 s, with one receipt of a generated store every 8 s:

| Tables | Chunks | First hour | Second | Eighth |
| --- | --- | --- | --- | --- |
| `sales` without `line_number` | 162 | 75 | 67 | 61 |
| With both images of `stock` | 331 | 98 | 81 | 72 |

Encoding takes 0.2 to 0.3 ms instead of 0.6 to 1.0. The site still runs two statements for each changed table, which were not timed.

## What did not help

An exchange with one updated row costs 124 socket bytes. Replacing its two CBOR records by bare byte arrays gained nothing (122 before), since the connection's zstd stream had already removed the field names. Two TLS records take 76 of them, since the JDK pads each with 16 bytes. A site that pushed its log would save the request's 61 bytes, about a third of a converged version.

## The floor of a converged link

Three typical stores, a warehouse and the head office commit 1,620 times an hour. Their changes and the framing of 360 versions take 0.29 MB.

A site that fails a second after a commit, and is restored from an image before it, must be detected. Without a message in that second, the hubs have the same state as after a restart without the commit.
So each isolated commit needs its own TLS record, of at least 39 bytes with the JDK's padding.

| Reports | MB an hour | Times the change log |
| --- | --- | --- |
| To two hubs, at about 60 bytes (now, computed) | 0.19 | About 1.7, and 1.8 with idle pings |
| To two hubs, at 39 bytes | 0.13 | 1.43 |
| To one hub, at 39 bytes | 0.06 | 1.22 |

So a target of 1.2 is below the floor of that guarantee. Reporting only to the primary was rejected: a site cannot tell a paused or cut-off primary from a live one for several seconds, and its commits of that time
would reach no hub. Reporting only in each version's reply would meet the target, and widen the second to the snapshot interval.

## The predictors

One version has too few rows to train a model,
so each connection keeps its models and recent rows. A value is predicted from the previous row, from the last row with the
same identifier, or from another table's rows of the same commit: a sale explains the change of its stock row.

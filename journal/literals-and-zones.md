# One parser for each type, and one time zone database

## Problem

Queries and sites had separate regular expressions for the common forms of each type. Both accepted text that PostgreSQL
refuses, and read some differently. Each node took its zone rules from its JDK, and nothing compared them.

Generated query literals, mostly near misses (`literals.txt`, seed 6), against PostgreSQL 15:

| Type | Texts | 77df4f52 accepted | PostgreSQL refuses | Other value | Accepted now | Refused or different now |
| --- | --- | --- | --- | --- | --- | --- |
| `date` | 226,524 | 25,733 | 5,795 | 14 | 50,749 | 0 |
| `time` | 212,953 | 32,513 | 5,086 | 585 | 48,231 | 0 |
| `timestamp` | 278,450 | 27,259 | 4,282 | 75 | 61,513 | 0 |
| `timestamptz` | 278,941 | 26,155 | 3,651 | 527 | 56,965 | 0 |
| `interval` | 260,549 | 60,995 | 17,208 | 403 | 50,979 | 0 |

## Parsers

| Option | Result |
| --- | --- |
| Tighten the patterns to an allowlist | Not built. Whether `1d2h` or `1day2h` is valid depends on PostgreSQL's keywords, so each pattern needs its own exceptions. |
| Divide the text into PostgreSQL's fields, then decode a subset | Chosen. `TemporalLexer` is shared by dates, times and intervals. |

Sites add restrictions to the same parsers: the year comes first, nothing is rounded, and a zone is UTC or an offset. They also accept `12.0` as an integer, as data frame libraries write it.

Some texts were right by accident and are now refused: labels that were taken for zones, such as `date '2026-03-08 h1'`, and `10:30 AM-00` at a site.

PostgreSQL reads the zone `+0100` as 100 hours. Giving that value would have moved existing sessions by 99 hours without an error, so it is refused.

## Stored text

Defaults, views and users' settings are stored as written. Rewriting them once would need the same migration on every node, and a rewrite of SQL text.
Instead, `LegacyLiterals` and `LegacyZones` respell stored text that the new parser refuses. New text never reaches them, so they need no marker.
That requires that a site never accepts an old text with a new value. The comparison found one, `0:059:00`, which sites now refuse.

A view's literal that PostgreSQL accepts gets PostgreSQL's value. Of the 8,965 malformed intervals that 77df4f52 accepted in one run, 538 do not keep their value in a view:
`60:15.5` fails, and a signed fraction without an integer part can change after a clock time or in ISO 8601's format. Keeping those would need the whole old parser.

## Zones

| Option | Result |
| --- | --- |
| The machine's tzdata | Differs between machines, like the JDK's. |
| Bundle, and compare the version in each handshake and manifest | Not built. One outdated store would fail every query, and each update would discard the aggregates of all zones. |
| Bundle, and put the digest of the zone's rules into the id of each call | Chosen. Definitions with other rules are unequal, a node refuses a digest that it lacks, and unchanged zones keep their aggregates. No protocol changes. |

The archive holds Debian's compiled files (390 kB), since a TZif reader is a third of a compiler for `tzdata.zi`.
DuckDB's ICU has no effect: a `timestamptz` is a `TIMESTAMP` in UTC there, and the Parquet import sets its zone to UTC.

The first ids had no prefix. The JDK takes an id that starts with `GMT+` for an offset, which the generated texts revealed.

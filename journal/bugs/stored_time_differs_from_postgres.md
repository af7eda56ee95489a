# A transaction or an import stores another time than PostgreSQL

**Found by:** reading the code, for the first form. A comparison of 62,330 generated inputs with PostgreSQL found the other two.

**Symptom:** Three forms are accepted with another value.

| Text | Stored as | In PostgreSQL |
| --- | --- | --- |
| `2026-03-08 10:30 PM-08` | 22:30 at 8 hours west of UTC | 10:30 in the POSIX zone `PM-08`, 8 hours east |
| `2026-03-08 10:30+001500` | An offset of 15 minutes | An offset of 15 hours |
| The interval `01:023 days` | `3 days 01:02:00` | `01:23:00` |

**Cause:** The patterns of `TemporalValues` divide the text into other fields than PostgreSQL does.

**Fix:** Sites use the parser of queries, and refuse these forms. A stored default keeps its value; see [the design](../literals-and-zones.md).

**What failed on the way:** Commit 1315bcd8 refused the three forms, after which no input of the comparison differed from PostgreSQL 15 or 18. It was undone, since [a stored default then stopped a site](stored_time_default_stops_upgraded_site.md). Storing PostgreSQL's value would silently change the meaning of the same text at the upgrade.

**Cost:** A writer that uses one of the forms gets 22007.

**Test:** `ValueParserTest.refusesTextThatPostgresDividesIntoOtherFields` and `storedDefaultKeepsAValueThatNewInputCannotHave`; `LiteralAgreementTest`.

# A transaction or an import stored another time than PostgreSQL

**Found by:** reading the code, for the first form. A comparison of 62,330 generated inputs with PostgreSQL found the other two.

**Symptom:** Three forms were accepted with another value.

| Text | Stored as | In PostgreSQL |
| --- | --- | --- |
| `2026-03-08 10:30 PM-08` | 22:30 at 8 hours west of UTC | 10:30 in the POSIX zone `PM-08`, 8 hours east |
| `2026-03-08 10:30+001500` | An offset of 15 minutes | An offset of 15 hours |
| The interval `01:023 days` | `3 days 01:02:00` | `01:23:00` |

**Cause:** The patterns of `TemporalValues` divided the text into other fields than PostgreSQL does.

**Fix:** These forms get 22007. `PM -08`, `PM+08` and `+00:15:00` are accepted as before. No input of the comparison now has another value than in PostgreSQL 15 or 18. Some that PostgreSQL refuses are still accepted, such as `2026/03-08`, the offset `+18:00` and `3 days 3 days`.

**What failed on the way:** Nothing. Storing PostgreSQL's value was ruled out, since the same text would silently change its meaning at the upgrade.

**Cost:** A writer, a default or an import file with such a text must use the other spelling. That includes a file that a site imports again after a lost disk. Stored values stay as they are.

**Test:** `ValueParserTest.refusesTextThatPostgresDividesIntoOtherFields` fails without the fix.

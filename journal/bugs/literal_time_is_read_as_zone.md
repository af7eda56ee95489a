# The time in a timestamp literal was read as a time zone

**Found by:** random queries against PostgreSQL 15.

**Symptom:** `timestamp '2026-03-08 T10:30'` and `'20260308T0130'` were midnight. `interval '3 ago'` and `'2 30 min'`, which PostgreSQL refuses, counted days.

**Cause:** A time in an unknown format matched as the zone, and `t10:30` is a valid POSIX zone. Every interval number without a unit, except the last, counted days.

**Fix:** Both forms have PostgreSQL's value, and so does `pm-8`, which it reads as a zone. Another labelled field, such as `h10`, fails with 0A000 in a timestamp. A bare number counts days only before hours.

**What failed on the way:** The first fix refused all these forms. A later test showed that some, such as dates, had been right before.

**Cost:** None.

**Test:** `BoundaryAgreementTest.readsNoPartOfATimeAsAZone`, `readsLabelledTimesAndMeridiemZones` and `bareNumberCountsDaysOnlyBeforeHours`.

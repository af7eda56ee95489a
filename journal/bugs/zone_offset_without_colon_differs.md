# A time zone such as `+0100` has another offset than in PostgreSQL

**Found by:** a developer, by comparison with PostgreSQL 15.

**Symptom:** As a zone, `+0100` and `GMT+0100` are an offset of one hour. PostgreSQL reads 100 hours, and refuses `+0530`. An ISO offset in a literal, as in `10:30+0100`, is not affected.

**Cause:** One parser reads ISO and POSIX offsets, but only the former has minutes without a colon.

**Fix:** Such a zone fails with 0A000 in `timestamptz` input, and as a constant argument of `AT TIME ZONE` or `date_trunc`. The bug is open for the `TimeZone` setting, and for a zone that is computed from a column.

**What failed on the way:** A refusal in the parser itself was not made. Stored views, users' defaults and retained aggregates can hold such a zone, and would fail after an upgrade.

**Cost:** Queries and views with the refused forms fail until the zone has a colon.

**Test:** `BoundaryAgreementTest.refusesPosixOffsetsWithoutAColon` and `readsOffsetsWithOneMeaning`. `readsTheDigitsOfASessionOffsetAsHours` is expected to fail.

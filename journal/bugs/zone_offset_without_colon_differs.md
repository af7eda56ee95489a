# A time zone such as `+0100` has another offset than in PostgreSQL

**Found by:** a comparison with PostgreSQL 15.

**Symptom:** As a zone, `+0100` and `GMT+0100` are an offset of one hour. PostgreSQL reads 100 hours, and refuses `+0530`. An ISO offset in a literal, as in `10:30+0100`, is not affected.

**Cause:** One parser reads ISO and POSIX offsets, but only the former has minutes without a colon.

**Fix:** Such a zone fails with 0A000 wherever its offset matters. The zone of a stored view or user keeps its earlier offset.

**What failed on the way:** The first fix refused only constant zones. Stored views, users' defaults and retained aggregates can hold such a zone, and would fail after an upgrade.

**Cost:** Sessions and queries with the refused forms fail until the zone has a colon.

**Test:** `BoundaryAgreementTest.refusesPosixOffsetsWithoutAColon`, `refusesASessionOffsetWithoutAColon` and `refusesAComputedOffsetWithoutAColon`; `StoredViewLiteralsTest`.

# Ordinary errors of a statement had HTTP status 500

**Found by:** a test of the console in Chromium.

**Symptom:** `POST /v1/statements` answered 500 for a stale source (72000) or a cancelled statement (57014). The console called that an internal error, and the coordinator logged a stack trace. A missing schema (3F000) and an exceeded quota (53400) did the same.

**Cause:** The general mapping from SQLSTATE to status lacks these classes, and its default is 500.

**Fix:** The route answers 409 for 72000, 57014, 53400 and 55006, and 400 for 3F000 and 0LP01. The general mapping stays, since the cluster commands retry after 500, and a site's interrupted wait is also 57014.

**Cost:** Clients see the new statuses. The SQLSTATEs are unchanged.

**Test:** `StatementErrorTest`, which lacks 55006 and 0LP01.

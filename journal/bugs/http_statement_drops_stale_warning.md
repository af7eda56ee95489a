# A stale CREATE TABLE AS lost its warning over HTTP

**Found by:** a reading of the HTTP routes.

**Symptom:** `POST /v1/statements` saved an accepted stale answer without saying so.

**Cause:** The route returned only the last tag.

**Fix:** The reply has the statements' `warnings`.

**Test:** `SavedTableCommitTest.httpReportsTheWarningOfAStaleSource`.

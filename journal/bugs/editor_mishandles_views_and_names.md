# The editor mishandled view statements and keywords

**Found by:** testing of the console.

**Symptom:** `/* c */ CREATE VIEW` was sent as a query. A pending view statement's message replaced a later query's rows. A click on a column named `current_date` inserted it without quotes.

**Cause:** The pattern for view statements knew only line comments, Run stayed enabled during a view statement, and the console had no list of keywords.

**Fix:** The editor skips both kinds of comment, nested ones too, and disables Run as it does for a query. `GET /v1/tables` gives each column's `identifier`, from the code of `quote_ident`.

**What failed on the way:** Nothing.

**Cost:** One more field in `GET /v1/tables`.

**Test:** `checkViewStatementsAndKeywords` in `cli/src/test/browser/query-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675.

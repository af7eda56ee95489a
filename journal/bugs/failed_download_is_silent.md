# A failed CSV download showed no error

**Found by:** testing of the console.

**Symptom:** A download whose page request failed gave neither a file nor an error if the user had run another query meanwhile. After a successful retry, the earlier error stayed.

**Cause:** The error went into the answer's element, which the next query replaces, and nothing cleared it.

**Fix:** The query page has one element for download errors, outside the answer. The error names its query, and the next download clears it. A page of rows that loads clears its own earlier error too.

**What failed on the way:** The first version of the check waited for a URL that pages do not have, and hung.

**Cost:** None.

**Test:** `checkFailedDownloadIsReported` in `cli/src/test/browser/query-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675.

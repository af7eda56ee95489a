# Back showed a signed-out user's page

**Found by:** testing of the console.

**Symptom:** After the operator had signed out, an analyst pressed Back twice and saw the history of all users.

**Cause:** The browser restored the whole page from its back/forward cache, and the console did not notice.

**Fix:** A page empties itself on `pagehide`. If it is shown again from the cache, it validates the session and reloads.

**What failed on the way:** Playwright turns the cache off by default, and the check passes against the old code without it. The sign-out checks now run with and without the cache.

**Cost:** Back to an earlier console page loads it again.

**Test:** `checkBackToSignedOutPage` in `cli/src/test/browser/sign-out-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675.

# Sign out left a working token at another coordinator's address

**Found by:** testing of the console.

**Symptom:** An operator signed in at two coordinators in one tab, and signed out at the second. The tab's next user pressed Back, or typed the first address, and had the operator's token, SQL and rows.

**Cause:** Each address has its own `sessionStorage`, and a page can clear only its own.

**Fix:** `session.js` ties a session to `window.name`, which all addresses of a tab share. Each sign-in and sign-out replaces the name, and a page that finds another name clears its storage before it shows or sends anything. Back and Forward can restore an earlier name, so a page that is reached that way from another address always signs out.

The token still stayed in the other address's storage, where developer tools could read it. The console now stores only a [session](../console-sessions.md), which Sign out ends in the query log.

**What failed on the way:** Two designs were dropped before they were built. Visiting the other coordinators at sign-out cannot work while one is down, which is when users switch. Resuming a session only after a reload would have signed users out whenever they open the console's address again.

**Cost:** Users sign in again after Back from another address. The other address's storage keeps the last SQL text until the console loads there or the tab closes. Only Chromium was tested.

**Test:** `checkBackToOtherCoordinator` and `checkAddressOfOtherCoordinator` in `cli/src/test/browser/sign-out-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675. `checkStoredTokenOfOtherCoordinator` and `ConsoleSessionsTest` cover the sessions.

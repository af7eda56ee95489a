# Back restored an operator's session through another page of its address

**Found by:** testing of the console.

**Symptom:** An operator signed in at coordinator A and opened `A/health`. The tab then signed in and out at coordinator B. Its next user pressed Back twice, and had the operator's working session.

**Cause:** After Back or Forward, the console kept its session if the previous page had the same origin. `/health` has, but runs no script that would have noticed the return from B.

**Fix:** A console page that is left records the history entry to which the tab goes, and only that entry may resume the session. Sign out also ends the user's [sessions](../console-sessions.md) at the coordinators.

**What failed on the way:** Server-side sessions alone do not suffice: the user who signs out at B need not be the operator. Checking the previous page's path was rejected, since a fast second Back can leave a console page before its script has run.

**Cost:** Back from any page other than the console signs the tab out.

**Test:** `checkBackThroughOtherPage` in `cli/src/test/browser/sign-out-checks.js`, with and without the back/forward cache. It failed before the fix.

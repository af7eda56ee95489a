# Back restored another user's SQL in the editor

**Found by:** testing of the console.

**Symptom:** After the operator had signed out, an analyst pressed Back and found the operator's SQL in the editor.

**Cause:** The browser keeps the text of form fields with each history entry, and restores it also in fields that a script creates.

**Fix:** `createElement` gives every field `autocomplete="off"`, which also covers the filters of History and Audit. The editor keeps its text in the session's storage, as before.

**What failed on the way:** Nothing.

**Cost:** None.

**Test:** `checkBackToEditor` in `cli/src/test/browser/sign-out-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675.

# A REVOKE emptied analysts' history, and failed an owner's cursor

**Found by:** testing of the features for data teams.

**Symptom:** After any revocation from `PUBLIC`, every analyst's history was empty, and cursors failed whose roles still had the right.

**Cause:** The history began at the same query id as the readable results. That id rose for every role that had the revoked grant, whatever else it had.

**Fix:** The history begins with the user or role, and only hides the text of earlier errors, which can quote a value. A commit compares each affected role's rights before and after it, and logs the roles that lose one. A result that read a view or saved table stays open while its role owns that object or has another grant on it.

**Cost:** A revocation from `PUBLIC` computes the rights of every role twice.

**Test:** `RoleBoundariesTest`: the three tests of revocations.

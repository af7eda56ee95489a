# An LDAP session outlived its entry after a temporary local password

**Found by:** testing of the features for data teams.

**Symptom:** An operator set and removed a password for a role that had signed in through LDAP. Its open session then survived the deletion of its entry.

**Cause:** A password cleared the entry of the role, so the refresh skipped it, but left its sessions open.

**Fix:** Giving such a role a password ends its sessions.

**Test:** `LdapTest.localPasswordEndsTheSessionsThatTheDirectoryHasAuthenticated`.

# An unavailable LDAP directory kept sessions open without a bound

**Found by:** a review of the documented limits (S10).

**Symptom:** While the directory could not be reached, a removed user kept its sessions and roles for any length of time.

**Cause:** A failed refresh changed nothing.

**Fix:** The leader ends the sessions and LDAP memberships of a user whose entry it has failed to read for an hour. A new leader starts that hour again. The other parts of S10 stay: a simple bind needs the password itself, inside TLS, and channel binding would be a feature.

**Cost:** After an outage of over an hour, LDAP users must sign in again.

**Test:** `LdapRefresherTest.accessEndsOnlyAfterAnUninterruptedOutageOfTheMaximumDuration`. It tests a new class, so it could not run against the earlier code.

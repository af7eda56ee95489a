# Sign out did not end the sessions of a renamed user

**Found by:** a review of the console sessions.

**Symptom:** After `PUT /v1/users` had renamed a user and kept its token, Sign out succeeded, but the earlier sessions stayed valid.

**Cause:** A session finds its user by the token, while Sign out found the sessions by the name.

**Fix:** Sign out also raises the generation of each name under which one of the user's tokens has a session.

**Cost:** A new user with the former name is signed out too. A session that began without a majority is found only at its own coordinator.

**Test:** `ConsoleSessionsTest.signOutEndsTheSessionsOfARenamedUser`.

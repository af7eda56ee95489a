# Sign out missed a renamed user's session that began without a majority

**Found by:** a review of the remainder of [renamed_user_keeps_sessions](renamed_user_keeps_sessions.md).

**Symptom:** Such a session stayed valid if the user signed out at another coordinator.

**Cause:** Only its own coordinator knew the name under which it began.

**Fix:** Such a session has the generation of its token, which every sign-out raises.

**Cost:** A sign-out commits one more entry for each token.

**Test:** `ConsoleSessionsTest.signOutAtAnotherCoordinatorEndsARenamedUsersLocalSession`.

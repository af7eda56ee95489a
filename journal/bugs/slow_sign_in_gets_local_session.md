# A slow sign-in got a session that only one coordinator accepted

**Found by:** the promise check. Three requests got 401 with a session that had just been accepted.

**Cause:** By the source, `ConsoleSessions` took a commit of over 3 s for a lost majority, and issued a session for that coordinator alone. That fallback exists so that an operator can open the console during an outage.

**Fix:** `POST /v1/logins` waits for the log, or answers 503. For a user's token, the 3 s grow with the starvation factor.

**Test:** `ConsoleSessionsTest.roleGetsNoLocalSessionWhileTheLogAppliesNoCommand` blocks the log, and fails with the former timeout of 3 s. It calls `ConsoleSessions` directly, not the route.

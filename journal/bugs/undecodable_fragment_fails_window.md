# One undecodable fragment failed its whole window

**Found by:** a review of the design, and then reproduced.

**Symptom:** Beside a few nested queries, up to 148 of 300 simple ones failed with XX000.

**Cause:** A hub overflowed its stack while it decoded the window's request. The leader gave that error to every query of the request, and does not retry it.

**Fix:** That of [scheduler_exception_strands_window](scheduler_exception_strands_window.md). A final error of a whole request is now final only for a query that was alone in its window.

**What failed on the way:** Nothing.

**Cost:** If a hub fails every request, a burst of 2,000 takes four more rounds before its queries fail.

**Test:** `WindowFailureTest.queryThatFailsAHubsRequestFailsAlone` fails without the fix. The reproduction passes.

# An old answer stayed fresh after the computer's clock was set back

**Found by:** testing of the console.

**Symptom:** With the clock set back after the sign-in, an answer's age stood still.

**Cause:** The offset to the coordinator's clock was measured once, at the sign-in.

**Fix:** `clock.js` counts from the coordinator's time by both the wall clock and the monotonic clock, and takes the later result. After a page load, and whenever the two differ by a second, the next response is followed by a new measurement.

**What failed on the way:** The monotonic clock alone is not enough, since it can stop while the computer is suspended.

**Cost:** One more status request for each page load.

**Test:** `checkAnswerAgeAfterClockIsSetBack` in `cli/src/test/browser/query-checks.js`, which `OperationsIT` runs in Chromium. It fails against 9749675.

# HubExecutorTest failed on a loaded machine

**Found by:** a review of the tests.

**Symptom:** `runsQueriesThatExceedTheMemoryInTurn` failed with "The hub released the query's window".

**Cause:** A hub closes its windows after 20 s without a request from the leader. The test's coordinator sends no heartbeats, and its hubs ran on the real clock. The product is right.

**Fix:** The test's hubs have a clock that only a test advances. Their connections, their calls and the test get timeouts that only a hang reaches, since none of them is what the test checks.

**What failed on the way:** Heartbeats from a timer in the fixture would still have raced the real clock. With the stopped clock, the handover test no longer saw any time pass, so it now advances the clock by a second.

**Cost:** None.

**Test:** `HubExecutorTest.closesItsWindowsOnceTheLeaderIsSilent` advances the clock by 21 s and sees the windows close.

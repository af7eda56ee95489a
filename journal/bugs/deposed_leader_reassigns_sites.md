# A deposed leader moved the work that its successor was taking over

**Found by:** the scheduler's simulation, once heartbeats went out in rounds.

**Symptom:** After a change of the leader, running queries started again instead of being taken over. No answer was wrong.

**Cause:** A hub refused the old leader's heartbeat, and that leader treated the hub as failed. Hubs that had not yet heard from the new leader obeyed its reassignments and cancellations.

**Fix:** The refusal has its own error code, which leaves the hub live.

**What failed on the way:** The refusal's old code also stands for an unrelated catalog, which must fail the hub.

**Cost:** None.

**Test:** `WindowSchedulerTest.newLeaderTakesOverRunningQueries`.

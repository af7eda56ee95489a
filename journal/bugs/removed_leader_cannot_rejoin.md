# A removed leader that was added again never voted

**Found by:** testing of operations.

**Symptom:** It stayed pending until its process was restarted.

**Cause:** Ratis closes a leader that commits its own removal, and the frozen table kept showing that removal, so no failure was reported.

**Fix:** The node learns the hubs' topology. If a later one lists it, it reports the stopped log as a failure, and starts again.

**What failed on the way:** nothing.

**Cost:** None.

**Test:** `MembershipIT.removedLeaderThatKeepsRunningVotesAgainOnceItIsAdded`.

# A coordinator restored from its single-node time led a second log

**Found by:** testing of operations.

**Symptom:** It was healthy alone, and assigned an acknowledged id again.

**Cause:** The recovery gate filtered Raft messages, but a sole voter elects itself without any.

**Fix:** Ratis starts only after the witnesses have reported. A log whose only voter is this node is moved aside if a peer is ahead of it.

**What failed on the way:** nothing.

**Cost:** A single coordinator, or two of three, cannot restart until a hub is up.

**Test:** `LogWitnessesTest.restoredNodeWaitsForTheLogThatReachesTheMark`, and `RestoreIT`.

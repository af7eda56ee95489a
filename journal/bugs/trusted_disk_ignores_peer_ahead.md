# A restored coordinator could elect a log that lacks the latest entries

**Found by:** testing of the core, by reading the code. It was shown in a unit test, not on a cluster.

**Symptom:** A coordinator was rolled back with its marker. After 2 s it voted for any log that reached the hubs' commit mark, although an intact peer had reported a longer one. Entries of the last 200 ms before the outage could be lost.

**Cause:** Once it trusted its disk, `RecoveryGate` ignored the reported positions.

**Fix:** For 10 s after a peer's first report, the gate refuses a candidate that is behind an intact peer.

**What failed on the way:** An unbounded wait was rejected. A peer can report and then fail, and the other two nodes of three must still start. A peer that needs over 10 s to be elected therefore counts as down.

**Cost:** If the longest log fails directly after its report, the election takes up to 10 s instead of 2 s.

**Test:** `LogWitnessesTest.restoredNodePrefersAReportedLogThatIsBeyondTheMark`.

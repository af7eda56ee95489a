# A leader with a slow clock dropped the history

**Found by:** testing with faults.

**Symptom:** With the leader's clock an hour behind, no coordinator recorded an outcome or a submission.

**Cause:** To avoid repeating its log, a node skipped the outcomes that were dated before its last start.

**Fix:** It saves the mark of the last entry whose outcomes are durable, after catching up and at a stop, and skips only the entries up to that.

**What failed on the way:** Nothing.

**Cost:** After a crash, a node writes the outcomes since its last snapshot or start again. A read returns each once.

**Test:** `HistoryReplayTest`.

# A restarted coordinator stayed unhealthy for over a minute

**Found by:** `bench/overload/disk_faults.py`, which once missed its limit of 60 s. A loop that filled the leader's disk had the same symptom in its sixth round. The logs of the first miss are gone, so its cause is inferred.

**Symptom:** After about 120 statements of 900 kB in one hour, a coordinator that had missed some reported "Refilling the query history and the audit log" for over 60 s.

**Cause:** Each batch of the copy parsed the whole hour. If 4,000 records did not fit, it started again with 500, 63 and 8. So 8 records cost four passes at the peer, and the comparison cost more at the receiver.

**Fix:** One pass returns as many of the newest records as fit in 24 MiB. A search remembers the range of times in each compressed part, and later ones skip the parts that cannot change their outcome.

**What failed on the way:** Four repetitions of the script had passed. The first fix only made one pass for each batch. That was 8 times as fast, but still quadratic, and the loop missed the limit again.

**Result:** With the C1 compiler on 5 busy cores, the script's coordinator recovered in 27 s. The loop took 32 s for 126 such statements, and still over 60 s for 246.

**Cost:** About 200 bytes of heap for each compressed part that a search has read.

**Test:** `RecordFilesTest.cursorFillsEachBatchWithLargeRecords` had batches of 8 without the fix. `laterSearchReadsOnlyThePartsThatCanChangeItsOutcome` covers the second part.

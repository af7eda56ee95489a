# A search for duplicate texts ends both hubs

**Found by:** testing of [the hubs' memory limits](large_transfers_exhaust_hub_heaps.md). **It is open, and has no test.**

**Symptom:** Two stores have 110,000 random texts of 2,000 characters each, and two hubs have 512 MiB. `count(DISTINCT note)` gets 54000, as intended.
A `GROUP BY note HAVING count(*) > 1` then ends both hubs with `OutOfMemoryError`, in 3 of 3 runs.

**What failed on the way:** One budget for the chunks of all steps did not prevent it. No heap dump was taken. Downloads, copies of columns and `GroupEstimator`'s dictionaries are outside that budget.

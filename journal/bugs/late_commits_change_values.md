# An offline site's NULL became the default of a column that was added again

**Found by:** the operator tester.

**Symptom:** A column with a default was dropped and added again. An offline site then committed a NULL, which became the new
default when it reconnected. With another schema change between the drop and the addition, it also deleted the writes from
before that change.

**Cause:** `LateCommits` moved only values that were not NULL, and took the version before the addition for the drop.

**Fix:** It moves a NULL if the dropped column had a default, since that NULL was explicit. The catalog records the version of
each drop.

**What failed on the way:** A stored row does not tell which columns its write omitted. So an omitted column keeps the dropped
column's default, and if that had none, an explicit NULL still gets the new default.

**Cost:** The catalog has one more entry for each dropped name. Drops by an earlier release have none.

**Test:** `LateCommitsTest`. Four of its five cases fail without the fix.

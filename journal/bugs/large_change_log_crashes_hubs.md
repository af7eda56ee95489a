# The pending changes of one retained table crashed every hub

**Found by:** testing of retention.

**Symptom:** After many updates of wide rows, the next query ended both hubs with `OutOfMemoryError`, again after each
restart.

**Cause:** A hub decoded all changes since its head version at once. Its limits on an append, on merged chunks and on
the whole log counted rows.

**Fix:** All three count decoded bytes. A hub decodes chunk by chunk, at most two sites at a time, and stops at 1/32 of
its heap; it then drops the segments of the changed dates. A site stops encoding at 1/16 of its heap.

**What failed on the way:** nothing.

**Cost:** Changes above those sizes cost a new transfer of their dates.

**Test:** `StoreFallbackTest.changesAboveTheByteLimitDoNotEnterTheLog` and `logStaysBoundedWithoutMaintenance`.

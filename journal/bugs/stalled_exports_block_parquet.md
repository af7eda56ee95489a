# Stalled exports blocked all Parquet exports

**Found by:** reading the export path.

**Symptom:** With a heap of 1 GiB, 16 clients began a large `COPY` in any format and stopped reading. Every Parquet export then failed with 53000 for as long as they stayed connected.

**Cause:** An export kept its slot while its write blocked, and all formats shared the slots.

**Fix:** Text and CSV have their own slots, and need none. A Parquet export that finds no free slot disconnects one whose client has read less than 1 MiB in 10 s of waiting. No export ends unless another needs its slot.

**What failed on the way:** Parquet without a slot was rejected: a row group for each page makes the footer, which is held in memory, 50 times as large.

**Test:** `ParquetSlotsTest`. On a cluster, the export failed beside 16 stalled CSV exports before the fix, and now succeeds beside those and 16 stalled Parquet exports.

# A bulk correction crossed the link once for each segment

**Found by:** the failure scenarios, in which a store changed a million rows while a hub copied its columns.

**Symptom:** The store sent 154 MB, eleven times its whole table, and version confirmations waited behind the repeats.

**Cause:** A hub started to log a table's columns only when their first segment arrived, and then asked for all changes since
the transfer's version. It discarded a reply above 1/32 of its heap, remembered nothing, and asked again for the next segment.
Reads of an earlier version did the same.

**Fix:** The log starts before the columns are requested, and is kept back to their version while they travel. The hub remembers the
version up to which it has discarded a table's changes, and never asks for them again. A segment from before that version moves to
the head version if its dates have not changed, and is dropped otherwise.

On a cluster the store then sent 15.2 MB, and the median wait stayed under 0.1 s. Of that, 13.1 MB were the log, whose rows were sorted by
weight and then by column name. In the table's column order with the weight last, an updated row takes 4.9 bytes instead of 18, and a deleted
one 4.4 instead of 7.7.

**Cost:** Changes above the limit still cross once before they are discarded, and their dates are then copied again, at under
half of the bytes.

**Test:** `BulkChangeTest`. Without the fix, its changed rows crossed 11 and 18 times.

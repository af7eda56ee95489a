# A copied slot hid a restore from a disk image

**Found by:** a review of the known bugs (A12).

**Symptom:** A server was restored from an older disk image, committed, and got a slot exactly at the site's position. The site kept rows that the server had lost.

**Cause:** A stream that starts at the site's position repeats no commit to compare. The [marker](second_standby_hides_failover.md) was written only at a copy, and only on promoted servers.

**Fix:** A running site confirms only the commit before its last, so the next stream repeats that one. A clean stop must confirm everything for `pg_upgrade`, and writes a new marker first. A copy writes one on every server.

**What failed on the way:** Renewing the marker at intervals would have missed any image from the last interval.

**Cost:** 48 empty transactions for each copy and clean stop. The slot retains one more commit. A slot that somebody advances to exactly the position of a crashed site, in an image from after its last marker, is still trusted.

**Test:** `SourceFailoverTest.copiesAgainFromAnOlderDiskImageWithASlotAtItsPosition` fails without the fix.

# A slot at the site's position hid a restore

**Found by:** the project's own records, in [second_standby_hides_failover](second_standby_hides_failover.md).

**Symptom:** PostgreSQL was restored from a disk image, and got a slot at exactly the site's position, by `pg_replication_slot_advance` or from copied files. The site kept the lost commits, and skipped the restored server's.

**Cause:** Such a stream repeats no commit, so only the marker identified the server. A site that had crashed had the marker of its copy, which a later image shares. After a clean stop it had a new marker, but outcomes that VACUUM had discarded counted as agreement.

**Fix:** The position records that the site has left its last commit unconfirmed, as it does except after a copy or a clean stop. A slot at such a position was moved by someone else, so the site copies again. At any other position it accepts the slot only if the server still has the marker's outcomes.

**What failed on the way:** Renewing the marker regularly was rejected. It takes 48 transaction ids each time, and still trusts an image from after the last renewal.

**Cost:** A new copy if the slot is advanced by hand to the site's position, or if a cleanly stopped site's marker is discarded. An image from the milliseconds between a clean stop's marker and its last heartbeat has that marker.

**Test:** `SourceFailoverTest.copiesAgainAfterItsCrashFromALaterDiskImageWithASlotAtItsPosition` and `copiesAgainFromADiskImageThatHasDiscardedTheOutcomesOfTheMarker` fail without the fix.

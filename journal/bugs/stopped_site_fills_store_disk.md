# A stopped site's slot can fill its store's disk

**Found by:** the project's own records.

**Symptom:** If `max_slot_wal_keep_size` is removed after a site's first start, the slot retains WAL without a limit while the site is off.

**Cause:** Only the server can limit a slot that no client uses.

**Fix:** A site that is stopped drops its slot if the server has no limit. A running site also applies `max_wal_mib` after a lock timeout, where it used to retry for ever. It is a stated limit if the site crashes, cannot reach the server, or is already off when the limit is removed: no process of the site can act then, and its user may not change server settings. A first start refuses such a server, and a running site sets `carpool_site_wal_unlimited`, which is among the alerts.

**What failed on the way:** A temporary slot would end with a crashed site. It was rejected, since every lost connection would need a copy of all tables, and it does nothing if the limit is removed while the site is off.

**Cost:** On a server without a limit, each orderly restart of the site makes a new copy.

**Test:** `SourceStallTest.stoppingSiteDropsItsSlotOnAServerWithoutWalLimit` and `siteThatCannotLockATableGivesUpItsSlotAtTheWalLimit` fail without their fixes. `SourceLimitsTest.alertsWhileTheServerHasNoWalLimit` replaces an expected failure that only dropping the slot at every stop could have passed.

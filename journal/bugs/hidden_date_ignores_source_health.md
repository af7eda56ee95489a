# A table was converted while a site could not send it again

**Found by:** testing of faults.

**Symptom:** After an upgrade, every query on a table with only a timestamp failed at a PostgreSQL store that lacked that column, where before only those on the column had. The hubs also dropped their data of a site whose database was down.

**Cause:** The leader added hidden dates once every site was connected. A stalled site is connected too.

**Fix:** Hubs report the sites that are stalled or have an undeclared absence. `HiddenDateConverter` waits until no site has been offline or among those for 3 s, since a site's health arrives after its handshake. It logs the sites that it waits for.

A closed store would postpone it for ever, so it does not wait for a site that has been offline for longer than `site.history_retention_s`. No chain-wide query can read that site any more. Each coordinator counts that time from its own start. Converting during shorter outages was rejected: it would fail queries that are answered, only to make later ones cheaper.

**What failed on the way:** A guess that a restored leader would fork the catalog of sites with a later schema. Such sites count as unreported, which already postpones the conversion.

**Cost:** An undeclared absence in any table postpones the conversion. A `NOT NULL` timestamp without a default that is declared absent does not, and that site's reads of the table then fail.

**Tests:** `HiddenDateIT.keepsTheRetainedDataOfAStalledSite`, `waitsForAStoreThatLacksTheTimestamp` and `doesNotWaitForASiteThatIsOfflineForLongerThanTheHistory`.

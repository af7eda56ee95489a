# A reattached partition lost its changes

**Found by:** testing of the connectors.

**Symptom:** A followed table was published through its parent. It was detached, changed and attached again, and the site never got those changes.

**Cause:** The table's identity covered its own entry in the publication, but not an ancestor's, nor its attachment to that ancestor.

**Fix:** The identity has each attachment up to the nearest published ancestor, and that ancestor's entry. A change leads to a new copy.

**What failed on the way:** Nothing.

**Cost:** A site with such a table copies its database once at the upgrade.

**Test:** `SourceMaintenanceTest.readsATableAgainThatItsParentDidNotPublishForATime` fails without the fix.

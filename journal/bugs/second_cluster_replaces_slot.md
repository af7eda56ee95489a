# A second cluster dropped the first one's slot

**Found by:** testing of the documented claims.

**Symptom:** The first cluster's site could no longer follow its database.

**Cause:** A copy dropped any inactive slot of its name.

**Fix:** A site without a marker replaces an existing slot only if it has tried to create that slot itself, or a hub remembers the site. Otherwise it stalls with both remedies.

**What failed on the way:** nothing.

**Cost:** A cluster that is created anew needs its old slots dropped. A replaced machine copies only once it reaches a hub.

**Test:** `SourceConnectionsTest.replacesExistingSlotOnlyIfAHubRemembersTheSite`, which uses a new method and so was not run on the earlier code. The reproduction script passes.

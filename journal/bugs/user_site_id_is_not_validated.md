# A source without site_id wrote the reference tables

**Found by:** testing of operations.

**Symptom:** A till deleted rows at site 0, and an analyst with `--site-id 2` read every site.

**Cause:** `site_id` defaulted to 0, and was not checked against the role.

**Fix:** A source must give it, and no other role may.

**What failed on the way:** nothing.

**Cost:** A topology file whose source of site 0 omits `site_id` must add it.

**Test:** `AccountChecksTest`.

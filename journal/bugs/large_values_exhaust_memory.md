# An update of a table with large values stopped a PostgreSQL site

**Found by:** testing of the PostgreSQL source.

**Symptom:** One UPDATE among 600 values of 600 kB failed with 53200 at a site with 256 MiB, and so did every later query.

**Cause:** The store reads whole vectors of such a table to apply a change, and repeated the failing batch without end.

**Fix:** It is that of [large_values_make_site_unusable](large_values_make_site_unusable.md), since both sources apply their changes through the same writer.

**What failed on the way:** nothing.

**Cost:** See that file.

**Test:** `VersionedStoreTest.updatesATableWhoseRowsExceedTheMemoryLimit`. The reproduction script passes.

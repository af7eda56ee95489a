# cluster configure made an unchanged schema unrelated

**Found by:** testing of operations.

**Symptom:** During an upgrade, sites refused the reconfigured hubs.

**Cause:** The written catalog was kept only if its defaults were equal too, which the earlier release had not stored.

**Fix:** It is kept if its tables, columns and keys are the same. The command lists the steps that are left to `apply`.

**What failed on the way:** nothing.

**Cost:** An edited default needs `apply`, also before the first start.

**Test:** `LocalClusterFilesTest.configuringKeepsTheCatalogOfAReleaseWithoutDefaultsAndDateKeys`, which fails on the earlier code. The reproduction script passes.

# A site without commits imports other rows after a lost disk

**Found by:** the storage tester

**Symptom:** With its import file gone, such a site came back empty, and fresh answers lacked its rows.

**Cause:** Nothing recorded what the first import had held.

**Fix:** A site keeps a row count and a hash of each table without commits, beside its marker and at its hubs. It fences
itself if a repeated import differs. That also covers a backup from before an added table. An upgraded site computes the
summary from its tables.

**What failed on the way:** Nothing.

**Cost:** One scan of each such table after its import, after a change of its columns, and at the first start after the
upgrade. Replacing the files on purpose now needs a recovery with `import`. After a change of columns that the site
missed, only the row count is compared.

**Test:** `StoreRecoveryTest.fencesARepeatedImportOfOtherRows` and
`comparesAnImportOnAReplacementMachineWithTheSummaryOfAHub`. `StoreSchemaChangeTest.fencesAnImportOfOtherValuesAfterAMissedColumnChange` shows the open case, and is expected to fail.

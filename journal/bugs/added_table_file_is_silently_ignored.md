# An added table's misnamed file was ignored

**Found by:** testing of operations.

**Symptom:** The table was empty if its file was `refunds.csv.gz`, or `Suppliers.csv` at site 0.

**Cause:** Only a first import checked the directory, and the command compared file names with case.

**Fix:** `set-schema` checks the directories before it commits. A site refuses an added table without a file if the directory has an unknown one. Names match in any case.

**What failed on the way:** nothing.

**Cost:** Files of tables that are not yet in the schema must stay out of the directory.

**Test:** `FileImporterTest.refusesMisnamedFileOfAddedTable` and `LocalClusterFilesTest.matchesReferenceFilesInAnyCase`, which fails on the earlier code. The reproduction script passes.

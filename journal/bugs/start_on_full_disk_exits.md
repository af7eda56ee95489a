# A node that starts on a full disk exited

**Found by:** testing of disk faults.

**Symptom:** A site that was started on a full disk exited. A running one answers 503, and starts again once it has space.

**Cause:** `NodeSupervisor` handled a failed restart, but threw the error of the first start.

**Fix:** If the first start fails while less than 32 MiB are free, the node reports that and waits, as after a disk error. Any other failure still ends the process.

**What failed on the way:** Nothing.

**Cost:** On a full disk, a wrong configuration also waits, with its error in `/health`.

**Test:** `NodeSupervisorTest.waitsForSpaceIfTheFirstStartFailsOnAFullDisk` fails without the fix. A real site on a full file system answered 503, and became healthy once a file was deleted.

# A declaration replaced the topology's symbolic link

**Found by:** running `cluster declare-absent --topology FILE --confirm` on a link to a file in another directory.

**Symptom:** The link became a regular file, and its target lacked the declaration.

**Cause:** The atomic rename replaced the link itself.

**Fix:** Settings are written to the real path. The file still becomes private to its owner, since it can hold passwords.

**Test:** `JsonFilesTest.putsSettingsIntoTheTargetOfASymbolicLink` fails without the fix.

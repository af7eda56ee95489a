# A saved table's enum lost its added labels

**Found by:** changing the schema under a saved table.

**Symptom:** An enum gained a label, a saved row used it, and the schema then dropped the enum. That row sorted last.

**Cause:** The table stored the labels of its creation, and took later ones only from the current schema.

**Fix:** A commit of rows stores the current labels. That is no redefinition, so past versions stay readable.

**Test:** `ChangedSchemaSessionTest.savedTableKeepsTheOrderOfAWidenedEnumThatTheSchemaDrops` fails without the fix.

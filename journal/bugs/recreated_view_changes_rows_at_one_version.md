# A view with the same text but other inputs gave other rows at one version

**Found by:** testing of the fix of [replaced_view_keeps_version_during_outage](replaced_view_keeps_version_during_outage.md), of which it is a remainder.

**Symptom:** Two inputs of a view swapped names, or one gained a column that a `NATURAL JOIN` matches. During a later outage, the view was created again with the same text. One `snapshot_version` gave 22 and then -22.

**Cause:** A view's identity had only the set of its inputs' names.

**Fix:** It also has each input's names in the text, and the columns that the text uses.

**What failed on the way:** Nothing. Using all of an input's columns was rejected, since any added column would make an unchanged view wait for an offline site.

**Cost:** A view from before renames existed counts as replaced when it is first created again.

**Test:** `SavedTableSnapshotTest.sameTextOnOtherInputsGivesNoRowsAtTheVersionOfAnOutage` fails without the fix, and the reproduction passes. Nobody but its author has tried the fix.

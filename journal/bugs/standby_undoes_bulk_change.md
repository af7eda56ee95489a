# standby_undoes_bulk_change

**Found by:** a repetition of a tester's lead, in which corrections of 40,000 rows had cut the goodput fiftyfold.

**Symptom:** 75 s after the last correction, no read used columns, and the goodput was an eighth of the normal one. Every second, the hub logged that the same 2 MB of a site's changes did not fit its logs.

**Cause:** A hub drops the segments that too many changes have outdated. Its standby still had them, and of two states the one with more columns is preferred. So the hub took the old state back, asked the site for the same changes, and dropped the segments again. That also discarded the columns that it had copied meanwhile. It ends only when the old state is 10 minutes behind and has at most twice the data.

**Fix:** A state that loses segments by following its site supersedes the earlier heads, as it already did when the site had lost its changes. The standby then takes the new state.

**What failed on the way:** The lead blamed announced versions that pile up. Thread dumps showed at most three. While the corrections last, most of a hub's time goes to the net changes of each version, which it computes from the whole pending log. That is unchanged; see [overload](../overload.md#doubling-load-and-bulk-corrections).

**Cost:** The standby drops the outdated segments too.

**Test:** `StandbyTest.primaryDoesNotTakeBackTheColumnsThatABulkChangeHasOutdated` fails without the fix.

# After the loss of the query log, accept repeated a returning hub's drop

**Found by:** testing of the fix for returning hubs, in 2 of 2 runs.

**Symptom:** A restore undid the drop of a column while hub-2 was down, and a store committed. The only coordinator then lost its disk, and hub-2 returned, in either order.
The documented `accept` got 200, and the sites deleted the column.

**Cause:** Only the query log knew that a restore had been confirmed. Without it, a catalog counted as the cluster's if it was the newest, which an undone one always is.

**Fix:** One rule replaces the checks of the [earlier paths](restored_site_repeats_drop.md): a drop reaches a site only if the log had it at the cluster's latest change, or an operator has confirmed it since.

- Hubs and sites store the id of the log's catalog with each change. `accept` refuses a drop after the id of the newest change, and `confirm-restore` one whose name the schema file declares. That includes a drop in the log itself.
- A hub sends a site a drop only after the leader has found that site's change in its log. So a log and a hub that have both missed the restore suspend the cluster instead.
- The leader takes no drop from a hub without a confirmation, also if its log has never had one.
- The coordinator repeats the check against the schema file when it commits, since a hub can return after the preview.

**What failed on the way:** Trusting the catalog of a hub with the latest change failed on paper: a returning hub receives that change before the leader has looked at its catalog.
A refusal at the site would keep the values, but leave a log that no command can correct.

**Cost:** A drop reaches a site up to two more exchanges with the leader later. If no node has the catalog of the newest change, as right after an upgrade, a drop that the coordinator lacks needs `confirm-restore` instead of `accept`.
A site that was offline at every command has no say: an operator who confirms the lost history again drops its values too.

**Test:** `SignedStateRestoreIT.hubThatReturnsAfterTheConfirmationDoesNotRepeatADrop` and `logThatHasMissedTheConfirmationDoesNotRepeatADrop`, which both failed before.

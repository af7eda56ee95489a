# A restored site still deleted the values that its restore had brought back

**Found by:** testing of the fix of [intact_hubs_repeat_drop](intact_hubs_repeat_drop.md).

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| fenced_restored_site_repeats_drop | A site that lacked a commit was fenced first, and the check skipped fenced sites. | It applies to every restored site. | `StoreRestoreTest.restoredStoreRefusesADropAlsoWhenItIsFenced` |
| restarted_restored_site_repeats_drop | The refused catalog had been saved, and the next start applied it. | The check precedes the saving, and a start defers a drop. | The same |
| restore_repeats_drop_of_readded_name | `confirm-restore` ignored a drop whose name had been added again. | It counts too. | `SignedStateRestoreIT.restartedSiteKeepsAColumnThatWasDroppedAndAddedAgain` |
| returning_hub_repeats_drop_after_restore | A hub that missed the confirmation had a catalog that descended from the restored one. The sites and the leader took it, and lost the values committed since. | A hub sends a site a drop only after the leader has named that catalog as the log's. The leader takes a hub's drop only if a confirmation covered it, and otherwise waits for another. | `SignedStateRestoreIT.hubThatReturnsAfterTheConfirmationDoesNotRepeatADrop` |

**What failed on the way:** Testing found two holes in these fixes. `POST /v1/recovery` with `accept` took the returning hub's drop (accept_repeats_drop_of_returning_hub), and now gets 409. A name that was added again counted only while a site reported a restore, which none does at the second confirmation (second_confirmation_drops_readded_column). `hubThatReturnsAfterTheConfirmationDoesNotRepeatADrop` has both.

Two designs for the returning hub failed on paper. A new branch of the catalog at each confirmation would disconnect the offline sites that have a later schema. Comparing the hub's membership version with the site's fails, since the coordinators update that at once.

**Cost:** A drop reaches the sites one exchange with the leader later, and none without a leader. A returning hub with an undone drop suspends the cluster until an operator has emptied or restored it. In a cluster that was restored before, a log that lacks a drop needs `confirm-restore` instead of `accept`. To confirm an intended drop and addition of one name, the operator must omit it from the schema file for that command.

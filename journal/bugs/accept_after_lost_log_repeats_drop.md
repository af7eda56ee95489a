# After the loss of the query log, accept repeats a returning hub's drop

**Found by:** testing of the fix for returning hubs, in 2 of 2 runs. **It is open, and has no test.**

**Symptom:** A restore undoes the drop of a column while hub-2 is down, and a store commits. The only coordinator then loses its disk, and hub-2 returns, in either order.
The documented `accept` gets 200, and the sites delete the column.

**Cause, by reading:** `CatalogService.hasUnconfirmedDrop` needs the confirmation in the log, which is empty. hub-1 counts as the intact hub, but the new epoch takes the newest catalog, which is hub-2's.

**To try:** refuse `accept` if the newest catalog has a drop that no hub with the latest change has.

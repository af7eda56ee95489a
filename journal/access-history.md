# The rights to a past version

`as_of_version` must not show rows from before the reader's right to them. A right comes from grants, memberships, attributes, definitions, owners and schemas together.

| Option | Verdict |
| --- | --- |
| One start for each role, raised by any gain | Rejected. A grant on one table would close the past of all others. |
| A start on each grant, and a chain of grants that are all old enough | Rejected. Moving from direct grants to a group would interrupt a right that never ended, and owners and definitions would each need their own rule. |
| Old copies of the roles | Rejected. A rebuild of granted tables changes them hundreds of times an hour. |
| The periods of single facts, found by comparing the state before and after each entry | Chosen. No statement can forget to record its change. |

A query checks the versions at which a fact about its reader's roles or its tables has changed, with the ordinary `Rights`. Only queries with an `as_of_version` pay for that.
A fact without a period predates the history, so grants from before the upgrade reach as far back as before.

The start of a present fact is never forgotten. Of the ended periods the newest 20,000 stay, and a dropped table takes its own with it.

The owner's rights of a granted view never count. Which table of its filter is a list of privileges cannot be known, and reading only that one at the present would mix two snapshots.

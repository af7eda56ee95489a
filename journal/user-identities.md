# Identities of users and grants

A restore learns from the sites what was [revoked](revocation.md) since the backup. It could not tell a rotated or narrowed user from a removed one, nor a user from a later one of its name.

## Users

| Option | Verdict |
| --- | --- |
| A random id in each definition | Rejected. Clients of `PUT /v1/users` would have to keep it, and the users of `node.json` have none. |
| Keep a user with revoked secrets in the list, with a flag | Rejected. Every reader of the list would have to check the flag, and one that forgot would admit the user. |
| The version of the addition as the id, and a set of suspended names beside the list | Chosen. |

The id takes the place and the digest of the former grant version, so stored revocations keep their meaning: they remove the user. Narrowing now revokes a separate definition version.
So a user that an earlier release narrowed after the backup still counts as removed.

A suspended user is no role, so its members and the readers of its views get nothing through it, and no role can take its name. Any replacement of all definitions that omits it removes it. Commands that change one user name the others that stay suspended.

`users.json` records when each user was added, which tells a confirmation that a restored user of that name is another one. If that file is restored too, and only offline sites know that a name was removed and added again, the confirmation takes the later user for the earlier one. The first such site to connect removes it, and its objects go to the operator.

## Grants

A drop must revoke its object's grants. A tool that rebuilds 100 granted views every hour would add 876,000 permanent entries a year, which every site receives at each change.

| Option | Verdict |
| --- | --- |
| One entry for each dropped object | Rejected. It grows at the same rate. |
| Expire entries | Rejected. A backup has no maximum age. |
| One entry for each name, with the time of its last drop | Rejected. Tools rename a view before they drop it, and another view may have had the name. |
| Slots | Chosen. A grant takes the lowest free slot, with a serial above all that the slot had. A revocation keeps only the highest serial of each slot. |

The entries are thus bounded by the most grants that existed at once, and an analyst's revocations of grants need no limit. Serials follow the clock, so a grant after a restore is above those that the lost cluster revoked.
Restoring an older backup, revoking there, and then restoring a newer one can remove a grant that shared the slot.

## Rights that remain or return

A *register* is an entry of which a union keeps the latest value. A role's sites, inheritance, LDAP group and `LOGIN` each get one when they are first reduced, and a grant when it repeats one that `REVOKE` took.
One register for all attributes was rejected: an unrelated `ALTER ROLE` in the restored cluster would hide a narrowing that only an offline site knows.

A grant's register is named by the first grant of its chain. Another query, schema or owner of the object ends the chain, since the backup's grant then means something else.

## What is not revoked

- A secret from after the backup that the confirmation omits gets no revocation. No node accepts it: the confirmed list has a higher version than any that holds it, and a later restore serves nothing before its own confirmation.
- A verifier under another salt is a new one. Clients such as psql send only that, and it cannot be compared with another. A password itself [is compared](bugs/revoked_password_returns_under_another_salt.md).

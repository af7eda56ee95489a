# own_membership_change_fails_command

`LocalMembershipIT.keepsASiteThatApplyAdded` failed once on a machine at a load average of 200: `cluster remove-node` ended with "The membership has changed meanwhile".

A command reads the membership, issues certificates, and then commits its topology under the version that it read. The leader also raises that version, as when a site that was just added joins the snapshots.
Nothing was lost, but the operator had to repeat a command that conflicted with nobody.

`ClusterClient.changeTopology` now repeats the change if the version is newer and the topology is still the one that it read. Another operator's change is refused as before. A refusal costs one more read of the membership.
`LocalMembershipIT.changeOfTheTopologyConflictsOnlyWithAnotherTopology` sends an outdated version, and failed without the retry.

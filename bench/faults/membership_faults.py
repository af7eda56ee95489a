"""Hubs and coordinators join and leave during bursts."""

from collections.abc import Iterator

from cluster import Environment, create_cluster
from replay import Case, Replay

DURATION_S = 15


def run_membership_faults(environment: Environment) -> Iterator[Case]:
    """The links are not shaped, since a shaped cluster cannot change its nodes."""
    cluster = create_cluster(environment, "membership", 4, environment.lines_per_day)
    with cluster.run_nodes({}, "--hubs=3", *(f"--set={setting}" for setting in environment.settings)):
        for name, command in (
            ("hub-added", ["add-hub"]),
            ("hub-removed", ["remove-node", "hub-1"]),
            ("coordinator-added", ["add-coordinator"]),
            ("first-leader-removed", ["remove-node", cluster.get_leader()]),
        ):
            with Replay(cluster, name, DURATION_S, [3, 12]) as replay:
                replay.sleep_until(3)
                cluster.run_command(*command)
            replay.require_no_failure()
            replay.require_same_outcomes(cluster.get_names("coordinator")[-1])
            yield replay.case

"""Hubs and coordinators join and leave during bursts."""

from collections.abc import Iterator

from cluster import Environment, start_cluster
from replay import Case, Replay

DURATION_S = 15


def run_membership_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "membership") as cluster:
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

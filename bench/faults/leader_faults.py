"""The leader is paused, killed or partitioned in a burst."""

import itertools
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from cluster import Cluster
from network import partition
from replay import Case, Replay

DURATION_S = 15
OUTAGE_AFTER_RESUMPTION_S = 5

Fault = Callable[[Cluster, str], AbstractContextManager[None]]


@contextmanager
def kill_node(cluster: Cluster, name: str) -> Iterator[None]:
    cluster.kill(name)
    yield
    cluster.start(name)


def get_followers(cluster: Cluster, leader: str) -> list[str]:
    return [name for name in cluster.get_names("coordinator") if name != leader]


LEADER_FAULTS: dict[str, Fault] = {
    "leader-paused": Cluster.pause,
    "leader-killed": kill_node,
    "leader-partitioned": lambda cluster, leader: partition(cluster, [leader], get_followers(cluster, leader)),
    "leader-cannot-send": lambda cluster, leader: partition(cluster, [leader], get_followers(cluster, leader), True),
    "leader-cannot-receive": lambda cluster, leader: partition(cluster, get_followers(cluster, leader), [leader], True),
    "leader-without-hubs": lambda cluster, leader: partition(cluster, [leader], cluster.get_names("hub")),
}


def require_resumption(replay: Replay, leader: str) -> None:
    """Measures the time from the leader's failure, which is now, until a new query is acknowledged and answered."""
    started_at = time.monotonic()
    cluster = replay.cluster
    request = {"sql": "SELECT 1", "idempotency_key": f"resume-{time.time_ns()}"}
    for coordinator in itertools.cycle(get_followers(cluster, leader)):
        status, body = cluster.send_request(coordinator, "/v1/queries", request)
        if status == 202 or time.monotonic() - started_at > 60:
            break
        time.sleep(0.02)
    replay.case.require_at_most("first_acknowledgement_s", time.monotonic() - started_at, 3)
    outcome = cluster.get_json(coordinator, f"/v1/queries/{body['query_id']}?wait_ms=25000")
    replay.case.require(outcome["state"] == "succeeded", "the first query after the failure succeeds")
    replay.case.require_at_most("first_answer_s", time.monotonic() - started_at, 3)


def fail_leader(cluster: Cluster, name: str, fault: Fault) -> Case:
    with Replay(cluster, name, DURATION_S, [3]) as replay:
        replay.wait_for_burst()
        leader = cluster.get_leader()
        with fault(cluster, leader):
            failed_at = time.time()
            require_resumption(replay, leader)
            time.sleep(OUTAGE_AFTER_RESUMPTION_S)
    # SELECT 1 reads no site, so the workload's own queries must resume as well.
    replay.case.require_at_most("max_answer_gap_s", replay.get_max_answer_gap_s(failed_at, 3), 3)
    replay.require_no_failure()
    replay.require_same_outcomes(leader)
    return replay.case

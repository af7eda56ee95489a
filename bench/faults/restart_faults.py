"""Coordinators and sites that fail, or return with an empty or old disk, and a crash of every node."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Environment, start_cluster, wait_until
from leader_faults import LEADER_FAULTS, fail_leader
from replay import Case, Replay

DURATION_S = 15
REPAIR_S = 20


def restore_coordinator(cluster: Cluster, is_empty: bool) -> Case:
    """A follower returns without acknowledged queries. The leader is then killed, so that its vote is needed."""
    name = "coordinator-empty-disk" if is_empty else "coordinator-old-disk"
    leader = cluster.get_leader()
    follower = next(other for other in cluster.get_names("coordinator") if other != leader)
    if not is_empty:
        with cluster.pause(follower):
            cluster.save_disk(follower, name)
    with Replay(cluster, name, DURATION_S, [3]) as replay, ThreadPoolExecutor() as threads:
        replay.wait_for_burst()
        query_id = min(replay.get_unfinished_ids())
        cluster.kill(follower)
        if is_empty:
            cluster.wipe_disk(follower)
        else:
            cluster.restore_disk(follower, name)
        start = threads.submit(cluster.start, follower)
        statuses: set[int] = set()
        wait_until(
            lambda: statuses.add(cluster.send_request(follower, f"/v1/queries/{query_id}")[0]) or 200 in statuses,
            f"query_id={query_id} at {follower}",
        )
        start.result()
        replay.case.require(statuses <= {0, 200, 503}, f"the node denies no acknowledged query; statuses={statuses}")
        cluster.kill(leader)
        cluster.start(leader)
    replay.require_no_failure()
    replay.require_same_outcomes(follower)
    return replay.case


def kill_every_node(cluster: Cluster) -> Case:
    with Replay(cluster, "every-node-killed", DURATION_S, [5]) as replay:
        replay.wait_for_burst()
        cluster.kill(*cluster.get_names())
        replay.case.figures["unfinished_at_kill"] = len(replay.get_unfinished_ids())
        replay.case.figures["commits_before_kill"] = len(replay.commits)
        cluster.run_command("up")
    replay.require_no_failure()
    replay.require_same_outcomes("coordinator-1")
    return replay.case


def wipe_hubs_in_turn(cluster: Cluster) -> Case:
    """Every hub loses its disk after the burst, so each result must have been copied again to stay readable."""
    with Replay(cluster, "hubs-wiped-in-turn", DURATION_S, [3]) as replay:
        pass
    for hub in cluster.get_names("hub"):
        cluster.kill(hub)
        cluster.wipe_disk(hub)
        cluster.start(hub)
        time.sleep(REPAIR_S)
    replay.require_no_failure()
    replay.require_same_outcomes("coordinator-1")
    return replay.case


def require_fenced_start(replay: Replay, site: str) -> None:
    """Starts a site that lacks commits, checks that it refuses to serve, and restarts it on the image "complete"."""
    cluster = replay.cluster
    cluster.start(site)
    status, reason = cluster.send_request(site, "/health")
    replay.case.figures["health"] = reason
    replay.case.require(status == 503 and "/v1/recovery" in str(reason), "/health is 503 and says how to recover")
    cluster.kill(site)
    cluster.restore_disk(site, "complete")
    cluster.start(site)
    cluster.wait_until_healthy(site)


def restore_site(cluster: Cluster, is_empty: bool) -> Case:
    """A store returns without acknowledged commits during a burst. The operator then restores its complete disk."""
    name = "site-empty-disk" if is_empty else "site-old-disk"
    site = "site-1"
    if not is_empty:
        with cluster.pause(site):
            cluster.save_disk(site, name)
    with Replay(cluster, name, 45, [15, 30]) as replay:
        replay.wait_for_burst()
        cluster.kill(site)
        cluster.save_disk(site, "complete")
        if is_empty:
            cluster.wipe_disk(site)
        else:
            cluster.restore_disk(site, name)
        require_fenced_start(replay, site)
    replay.require_no_failure()
    return replay.case


def roll_back_site(cluster: Cluster) -> Case:
    """A store returns with an old disk and an old marker, while the only hub that has read from it is down and wiped."""
    site = "site-1"
    hub = cluster.get_primary_hub(1)
    marker = cluster.directory / "nodes" / site / "bootstrap.marker"
    with cluster.pause(site):
        cluster.save_disk(site, "rolled-back")
        old_marker = marker.read_bytes()
    with Replay(cluster, "site-rolled-back", 45, [15, 30]) as replay:
        replay.wait_for_burst()
        cluster.kill(site, hub)
        cluster.wipe_disk(hub)
        cluster.save_disk(site, "complete")
        cluster.restore_disk(site, "rolled-back")
        marker.write_bytes(old_marker)
        require_fenced_start(replay, site)
        cluster.start(hub)
    replay.require_no_failure()
    return replay.case


def run_coordinator_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "coordinator") as cluster:
        for name, fault in LEADER_FAULTS.items():
            yield fail_leader(cluster, name, fault)
        yield restore_coordinator(cluster, is_empty=True)
        yield restore_coordinator(cluster, is_empty=False)


def run_disk_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "disk") as cluster:
        yield kill_every_node(cluster)
        yield wipe_hubs_in_turn(cluster)
        yield restore_site(cluster, is_empty=True)
        yield restore_site(cluster, is_empty=False)
        yield roll_back_site(cluster)

"""The hub with the most queries is killed, paused, cut off or wiped in a cold burst, and again in a warm one."""

import dataclasses
import json
import time
from collections import defaultdict
from collections.abc import Callable, Iterator

from cluster import Cluster, Environment, start_cluster, wait_until
from column_transfers import read_column_transfers
from network import partition
from replay import BURST_PREFIX, Case, Replay, get_max_wait_s

DURATION_S = 20
OUTAGE_S = 10
MIN_BURST_SIZE = 2000
# A restarted hub copies its peers' cells in this time, and sites leave their surplus hubs later.
REFILL_S = 10


def kill_hub(cluster: Cluster, hub: str) -> None:
    cluster.kill(hub)
    time.sleep(OUTAGE_S)
    cluster.start(hub)


def pause_hub(cluster: Cluster, hub: str) -> None:
    with cluster.pause(hub):
        time.sleep(OUTAGE_S)


def cut_off_hub(cluster: Cluster, hub: str) -> None:
    with partition(cluster, [hub], [name for name in cluster.get_names() if name != hub]):
        time.sleep(OUTAGE_S)


def wipe_hub(cluster: Cluster, hub: str) -> None:
    cluster.kill(hub)
    cluster.wipe_disk(hub)
    cluster.start(hub)


def wait_for_busiest_hub(replay: Replay, min_finished_count: int) -> str:
    """Returns a hub that holds 300 unfinished queries, once min_finished_count queries of the burst have finished."""
    cluster = replay.cluster
    ids_by_hub: dict[str, set[str]] = defaultdict(set)
    window_ids = {window["window_id"] for window in cluster.get_json("coordinator-1", "/v1/windows")}

    def find_hub() -> bool:
        # An overloaded machine can cause an election, which makes these reads fail for a moment.
        status, windows = cluster.send_request("coordinator-1", "/v1/windows")
        for window in windows if status == 200 else []:
            if window["window_id"] not in window_ids:
                window_ids.add(window["window_id"])
                status, plan = cluster.send_request("coordinator-1", f"/v1/windows/{window['window_id']}")
                for query in plan["queries"] if status == 200 else []:
                    hubs = {hub for index in query["fragment_indexes"] for hub in plan["fragments"][index]["hubs"]}
                    for hub in hubs | {query["merge_hub"]}:
                        ids_by_hub[hub].update(query["query_ids"])
        unfinished_ids = replay.get_unfinished_ids()
        count, hub = max(((len(ids & unfinished_ids), hub) for hub, ids in ids_by_hub.items()), default=(0, ""))
        replay.case.figures |= {"hub": hub, "queries_on_hub": count}
        finished_count = sum(query.finished_at is not None for query in replay.get_queries(BURST_PREFIX))
        if finished_count == cluster.environment.burst_size:
            raise RuntimeError("The burst ended before a hub held 300 unfinished queries; increase --burst-size")
        return count >= 300 and finished_count >= min_finished_count

    wait_until(find_hub, "a hub with 300 unfinished queries")
    return str(replay.case.figures["hub"])


def save_transfers(cluster: Cluster, name: str) -> None:
    """Writes the leader's windows and the sites' ledgers beside the history, to explain a difference in bytes."""
    content = {site: cluster.send_request(site, "/v1/bytes/transfers")[1] for site in cluster.get_names("site")}
    content["windows"] = cluster.send_request("coordinator-1", "/v1/windows")[1]
    (cluster.directory / f"{name}.transfers.json").write_text(json.dumps(content))


def count_bytes(cluster: Cluster) -> dict[str, int]:
    link_bytes = sum(map(cluster.get_link_bytes, cluster.get_names("site")))
    first_copies = [each for each in read_column_transfers(cluster) if each.is_background and not each.is_repeated]
    return {"link_bytes": link_bytes, "first_copy_bytes": sum(each.byte_count for each in first_copies)}


def replay_bursts(
    environment: Environment, name: str, fault: Callable[[Cluster, str], None] | None
) -> Iterator[tuple[Replay, dict[str, int]]]:
    """Yields each burst with its bytes, which include the time until the background transfers have ended."""
    with start_cluster(environment, name) as cluster:
        # In a cold burst, the fault comes after the first transfers have crossed the links.
        for phase, min_finished_count in (("cold", environment.burst_size // 10), ("warm", 0)):
            bytes_before = count_bytes(cluster)
            with Replay(cluster, f"{name}-{phase}", DURATION_S, [3]) as replay:
                if fault:
                    fault(cluster, wait_for_busiest_hub(replay, min_finished_count))
            replay.require_no_failure()
            time.sleep(REFILL_S)
            save_transfers(cluster, replay.case.name)
            byte_counts = {key: count - bytes_before[key] for key, count in count_bytes(cluster).items()}
            replay.case.figures |= byte_counts
            yield replay, byte_counts


def run_hub_faults(environment: Environment) -> Iterator[Case]:
    # A smaller burst can drain as fast as it is acknowledged, so that no hub ever holds 300 queries.
    environment = dataclasses.replace(environment, burst_size=max(MIN_BURST_SIZE, environment.burst_size))
    controls = list(replay_bursts(environment, "hub-control", None))
    yield from (control.case for control, _ in controls)
    faults = {"hub-killed": kill_hub, "hub-paused": pause_hub, "hub-cut-off": cut_off_hub, "hub-wiped": wipe_hub}
    for name, fault in faults.items():
        bursts = replay_bursts(environment, name, fault)
        for (replay, byte_counts), (control, control_counts) in zip(bursts, controls, strict=True):
            extra_wait_s = get_max_wait_s(replay.get_queries()) - get_max_wait_s(control.get_queries())
            replay.case.require_at_most("extra_wait_s", extra_wait_s, 5)
            extra_counts = {key: count - control_counts[key] for key, count in byte_counts.items()}
            replay.case.figures["extra_bytes"] = extra_counts["link_bytes"]
            replay.case.require_at_most("extra_bytes_percent", 100 * extra_counts["link_bytes"] / control_counts["link_bytes"], 10)
            # Background copies of the control must not offset repeated transfers.
            extra_bytes = extra_counts["link_bytes"] - extra_counts["first_copy_bytes"]
            control_bytes = control_counts["link_bytes"] - control_counts["first_copy_bytes"]
            replay.case.require_at_most("extra_percent_without_first_copies", 100 * extra_bytes / control_bytes, 10)
            yield replay.case

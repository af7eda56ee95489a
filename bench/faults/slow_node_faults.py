"""One node's disk is slow, or one hub or its link is, during a warm burst."""

import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import Cluster, Environment, start_cluster, wait_until
from network import congest_backbone
from replay import Case, Replay

DURATION_S = 10
FSYNC_DELAY_MICROS = 500_000
CONGESTED_RATE = "1mbit"
# A hub that has been excluded as slow is used again within this time.
READMISSION_S = 60


def delay_fsync(cluster: Cluster, name: str, replay: Replay) -> None:
    """Needs strace, which also slows the node's other system calls."""
    calls = "fsync,fdatasync"
    trace_file = cluster.directory / f"{name}.strace"
    command = ["strace", "-f", "-qq", "-o", str(trace_file), "-p", str(cluster.get_node(name)["pid"])]
    command += ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={FSYNC_DELAY_MICROS}"]
    with subprocess.Popen(command) as tracer:
        replay.process.wait()
        tracer.send_signal(signal.SIGINT)
    replay.case.figures["delayed_calls"] = trace_file.read_text().count("DELAYED")
    replay.case.require(replay.case.figures["delayed_calls"], "strace delays a call")


def throttle_node(cluster: Cluster, name: str, replay: Replay) -> None:
    """Lets the node run for a fifth of the time, in pauses too short for its heartbeats to time out."""
    while replay.process.poll() is None:
        with cluster.pause(name):
            time.sleep(0.8)
        time.sleep(0.2)


def record_waits(replay: Replay) -> float:
    replay.require_no_failure()
    median_wait_s = statistics.median(query.get_wait_s() for query in replay.get_queries())
    replay.case.figures["median_wait_s"] = round(median_wait_s, 2)
    return median_wait_s


def get_peak_hub_memory_mib(cluster: Cluster) -> int:
    statuses = (Path(f"/proc/{cluster.get_node(hub)['pid']}/status").read_text() for hub in cluster.get_names("hub"))
    return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) // 1024


def wait_for_all_hubs(cluster: Cluster) -> None:
    def is_every_hub_live() -> bool:
        return all(hub["live"] for hub in cluster.get_json("coordinator-1", "/v1/status")["hubs"])

    wait_until(is_every_hub_live, "the return of every hub", READMISSION_S)


def run_slow_node_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "slow-node") as cluster:
        with Replay(cluster, "slow-node-warm-up", DURATION_S, [2]):
            pass
        for name in ("site-1", "hub-1", cluster.get_leader()):
            with Replay(cluster, f"slow-disk-{name}", DURATION_S, [2]) as replay:
                delay_fsync(cluster, name, replay)
            record_waits(replay)
            yield replay.case
        memory_before_mib = get_peak_hub_memory_mib(cluster)
        with Replay(cluster, "slow-hub", DURATION_S, [2]) as throttled:
            throttle_node(cluster, "hub-1", throttled)
        wait_for_all_hubs(cluster)
        with Replay(cluster, "congested-hub", DURATION_S, [2]) as congested:
            with congest_backbone(cluster, "hub-1", CONGESTED_RATE):
                congested.process.wait()
        congested.case.figures["peak_hub_memory_mib"] = f"{memory_before_mib} to {get_peak_hub_memory_mib(cluster)}"
        wait_for_all_hubs(cluster)
        # The control runs last, because the cluster gets faster with each run.
        with Replay(cluster, "slow-hub-control", DURATION_S, [2]) as control:
            pass
        normal_wait_s = record_waits(control)
        yield control.case
        for replay in (throttled, congested):
            replay.case.require_at_most("extra_wait_percent", 100 * (record_waits(replay) / normal_wait_s - 1), 10)
            yield replay.case

"""One node's disk is slow, or one hub is, during a warm burst."""

import signal
import statistics
import subprocess
import time
from collections.abc import Iterator

from cluster import Cluster, Environment, start_cluster
from replay import Case, Replay

DURATION_S = 10
FSYNC_DELAY_MICROS = 500_000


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


def run_slow_node_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "slow-node") as cluster:
        with Replay(cluster, "slow-node-warm-up", DURATION_S, [2]):
            pass
        for name in ("site-1", "hub-1", cluster.get_leader()):
            with Replay(cluster, f"slow-disk-{name}", DURATION_S, [2]) as replay:
                delay_fsync(cluster, name, replay)
            record_waits(replay)
            yield replay.case
        with Replay(cluster, "slow-hub", DURATION_S, [2]) as replay:
            throttle_node(cluster, "hub-1", replay)
        # The control runs last, because the cluster gets faster with each run.
        with Replay(cluster, "slow-hub-control", DURATION_S, [2]) as control:
            pass
        replay.case.require_at_most("extra_wait_percent", 100 * (record_waits(replay) / record_waits(control) - 1), 10)
        yield from (control.case, replay.case)

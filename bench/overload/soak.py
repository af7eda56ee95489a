#!/usr/bin/env python3
"""Replays the mixed workload with short retention while nodes are killed or paused, and samples their sizes."""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from local_cluster import LocalCluster, add_cluster_arguments, print_figures

SHORT_RETENTION = {
    "query.retention_ms": 120_000,
    "raft.snapshot_entries": 1000,
    "site.history_retention_s": 300,
    "site.idempotency_key_count": 1000,
    "transfer.spool_expiry_s": 60,
    "ledger.retention_s": 180,
    "reference.retention_s": 300,
    "retention.history_s": 180,
    "retention.budget_mib": 256,
}
METRICS = {
    "coordinator": ["carpool_heap_used_bytes", "carpool_queries_retained"],
    "hub": ["carpool_heap_used_bytes", "carpool_store_held_bytes", "carpool_hub_open_windows"],
    "site": ["carpool_heap_used_bytes", "carpool_site_history_rows"],
}
SAMPLE_INTERVAL_S = 30


def measure_size_kib(path: Path) -> int:
    byte_count = 0
    for file in [path, *path.rglob("*")]:
        with contextlib.suppress(FileNotFoundError):
            byte_count += file.stat().st_blocks * 512
    return byte_count >> 10


def count_process_entries(pid: int, directory_name: str) -> int:
    try:
        return len(os.listdir(f"/proc/{pid}/{directory_name}"))
    except OSError:
        return 0


def sample_sizes(cluster: LocalCluster, stopped: threading.Event) -> None:
    start = time.monotonic()
    with (cluster.directory / "sizes.jsonl").open("a", buffering=1) as output:
        while not stopped.wait(SAMPLE_INTERVAL_S):
            for node in cluster.get_nodes():
                sample = {
                    "minute": round((time.monotonic() - start) / 60, 1),
                    "node": node["name"],
                    "resident_mib": cluster.get_memory_mib(node["name"]),
                    "threads": count_process_entries(node["pid"], "task"),
                    "open_files": count_process_entries(node["pid"], "fd"),
                    "metrics": {metric: cluster.read_metric(node["name"], metric) for metric in METRICS[node["role"]]},
                    "disk_kib": {path.name: measure_size_kib(path) for path in Path(node["data_directory"]).iterdir()},
                }
                output.write(json.dumps(sample) + "\n")


def inject_faults(cluster: LocalCluster, replay: subprocess.Popen[bytes], end: float, seed: int) -> Counter[str]:
    """The last node of each role is only paused, so that a leak in its process shows."""
    generator = random.Random(seed)
    long_lived = [cluster.get_nodes(role)[-1]["name"] for role in ("coordinator", "hub", "site")]
    counts: Counter[str] = Counter()
    while replay.poll() is None and time.monotonic() + 60 < end:
        time.sleep(generator.uniform(20, 50))
        role = generator.choice(["coordinator", "hub", "site"])
        name = generator.choice(cluster.get_nodes(role))["name"]
        is_kill = generator.random() < 0.7 and name not in long_lived
        duration_s = generator.uniform(1, 15)
        print_figures("fault", node=name, is_kill=is_kill, duration_s=round(duration_s, 1), unix_s=round(time.time()))
        counts[f"{role}_{'kills' if is_kill else 'pauses'}"] += 1
        if is_kill:
            cluster.kill(name)
            time.sleep(duration_s)
            cluster.start(name)
        else:
            with cluster.pause(name):
                time.sleep(duration_s)
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--rate", type=int, default=12_000, help="queries per hour")
    parser.add_argument("--sample", default="0.1", help="the share of answers to compare with the oracle")
    parser.add_argument("--write-multiplier", type=int, default=3000, help="scales the commit rate of a peak hour")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments)
    with cluster.run_nodes(SHORT_RETENTION):
        stopped = threading.Event()
        threading.Thread(target=sample_sizes, args=(cluster, stopped), daemon=True).start()
        replay = cluster.start_replay(
            f"--duration={arguments.minutes * 60}",
            f"--rate={arguments.rate}",
            f"--sample={arguments.sample}",
            f"--seed={arguments.seed}",
            f"--write-multiplier={arguments.write_multiplier}",
            "--min-version-fraction=0.02",
        )
        faults = inject_faults(cluster, replay, time.monotonic() + arguments.minutes * 60, arguments.seed)
        exit_code = replay.wait()
        stopped.set()
        exited = [name for name in cluster.get_names() if cluster.get_memory_mib(name) == 0]
        print_figures("soak", replay_exit_code=exit_code, exited_nodes=exited, **faults)
    return exit_code or len(exited)


if __name__ == "__main__":
    sys.exit(main())

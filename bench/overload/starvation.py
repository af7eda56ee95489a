#!/usr/bin/env python3
"""Replays the same cold burst on two new clusters, and confines all nodes of the second to a few cores.

It checks the answers, prints one JSON line for each run, and exits with 1 if the confined cluster discards work.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter

from local_cluster import Json, LocalCluster, add_cluster_arguments, print_figures

MAX_CPU_RATIO = 1.2
# Each of these log messages means that work was discarded, or that a healthy node was reported as faulty.
EVENT_PATTERNS = {
    "ended_terms": "No longer leading",
    "hub_failures": "Hub is not live",
    "disk_stalls": "disk has stalled",
}


def generate_data(arguments: argparse.Namespace) -> None:
    sizes = [f"--stores={arguments.sites - 2}", "--warehouses=2", "--products=2000", "--days=400", "--lines-per-day=50"]
    subprocess.run([arguments.carpool, "generate", f"--directory={arguments.data}", *sizes], check=True, stderr=subprocess.DEVNULL)


def count_events(cluster: LocalCluster) -> dict[str, int]:
    text = "".join(file.read_text(errors="replace") for file in cluster.directory.glob("logs/*.log"))
    counts = {name: len(re.findall(pattern, text)) for name, pattern in EVENT_PATTERNS.items()}
    for name in ("reruns", "failed_attempts"):
        counts[name] = round(sum(cluster.read_metric(node, f"carpool_scheduler_{name}") for node in cluster.get_names("coordinator")))
    return counts


def count_failure_codes(cluster: LocalCluster) -> dict[str, int]:
    """Returns the failed attempts since the cluster's start, by their error code."""
    counts: Counter[str] = Counter()
    for node in cluster.get_names("coordinator"):
        for sample, value in cluster.read_metrics(node).items():
            if sample.startswith("carpool_scheduler_failed_attempts"):
                counts[sample.split('code="')[1].split('"')[0]] += round(value)
    return counts


def get_answer_times(cluster: LocalCluster) -> list[float]:
    """Returns the seconds from the first submission to each outcome, in order."""
    records = cluster.get_json("coordinator-1", "/v1/history?limit=1000")["records"]
    start_ms = min(record["time_ms"] - record["wait_ms"] for record in records)
    return sorted((record["time_ms"] - start_ms) / 1000 for record in records)


def run_burst(cluster: LocalCluster, arguments: argparse.Namespace, name: str, cpus: str) -> Json:
    with cluster.run_nodes({}, "--hubs=3"):
        time.sleep(arguments.settle_seconds)
        events_before = count_events(cluster)
        cpu_before = cluster.get_cpu_seconds_by_node()
        cluster.confine_nodes(cluster.get_names(), cpus)
        report_file = cluster.directory / "report.json"
        options = [f"--burst-size={arguments.burst_size}", "--seed=2", "--timeout=900", "--skip-check", f"--report={report_file}"]
        cluster.start_replay("--workload=cold-burst", *options, output=sys.stderr).wait()
        cpu_s = {node: seconds - cpu_before[node] for node, seconds in cluster.get_cpu_seconds_by_node().items()}
        cluster.confine_nodes(cluster.get_names(), arguments.cpus)
        report = json.loads(report_file.read_text())
        times = get_answer_times(cluster)
        events = {event: count - events_before[event] for event, count in count_events(cluster).items()}
        figures = {
            "answered": f"{report['answer_count']}/{report['query_count']}",
            "stale": report["stale_count"],
            "failures": report["failure_counts"],
            "decile_seconds": [round(times[(len(times) - 1) * index // 10]) for index in range(11)],
            "cpu_s": {role: round(sum(cpu_s[node] for node in cluster.get_names(role))) for role in ("coordinator", "hub", "site")},
            **events,
            "failure_codes": count_failure_codes(cluster),
        }
    print_figures(name, cpus=cpus, **figures)
    cluster.require(report["answer_count"] == report["query_count"], f"{name}: every query is answered")
    cluster.require(not any(events[event] for event in EVENT_PATTERNS), f"{name}: no healthy node is replaced")
    cluster.run_carpool("check-history", f"--history={cluster.directory / 'history.jsonl'}", f"--data={arguments.data}", "--sample=0.1")
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    cores = sorted(os.sched_getaffinity(0))
    parser.set_defaults(cpus=",".join(map(str, cores)))
    parser.add_argument("--confined-cpus", default=",".join(map(str, cores[:2])))
    parser.add_argument("--sites", type=int, default=40, help="generated into --data unless that exists")
    parser.add_argument("--burst-size", type=int, default=800, help="at most 1,000")
    parser.add_argument("--settle-seconds", type=int, default=20, help="the pause between the start and the burst")
    parser.add_argument("--skip-control", action="store_true", help="runs only the confined cluster")
    arguments = parser.parse_args()
    if not arguments.data.exists():
        generate_data(arguments)
    cluster = LocalCluster(arguments)
    control = None
    if not arguments.skip_control:
        control = run_burst(cluster, arguments, "unconfined", arguments.cpus)
        shutil.rmtree(cluster.directory)
    confined = run_burst(cluster, arguments, "confined", arguments.confined_cpus)
    if control:
        ratio = sum(confined["cpu_s"].values()) / sum(control["cpu_s"].values())
        print_figures("comparison", cpu_ratio=round(ratio, 2))
        cluster.require(ratio <= MAX_CPU_RATIO, f"The confined run needs at most {MAX_CPU_RATIO} times the CPU time")
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())

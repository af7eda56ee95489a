#!/usr/bin/env python3
"""Limits site 1 of a chain to two cores, imports it, and times the roll-ups of cold bursts while it commits.

An existing --directory is restarted with its data. The site's default limits are a heap of 1 GiB and 2 GiB for DuckDB.
"""

import argparse
import json
import sys
import time
from pathlib import Path

from local_cluster import LocalCluster, add_cluster_arguments, print_figures, wait_until

SITE = "site-1"


def is_site_idle(cluster: LocalCluster) -> bool:
    cpu_before_s = cluster.get_cpu_seconds(SITE)
    time.sleep(5)
    return cluster.get_cpu_seconds(SITE) - cpu_before_s < 0.2


def write_rollup_trace(cluster: LocalCluster, burst_size: int, seed: int) -> Path:
    header, *queries = cluster.generate_trace("--workload=cold-burst", f"--burst-size={burst_size}", f"--seed={seed}")
    entries = [header, *(query for query in queries if query["class"] == "roll-up")]
    trace_file = cluster.directory / f"trace-{seed}.jsonl"
    trace_file.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    return trace_file


def replay_burst(cluster: LocalCluster, arguments: argparse.Namespace, seed: int) -> bool:
    trace_file = write_rollup_trace(cluster, arguments.burst_size, seed)
    metric_names = ["carpool_site_apply_seconds_sum", "carpool_site_apply_seconds_count"]
    before = [cluster.read_metric(SITE, name) for name in metric_names]
    cpu_before_s = cluster.get_cpu_seconds(SITE)
    options = [f"--trace={trace_file}", f"--seed={seed}", f"--sample={arguments.sample}", "--timeout=900"]
    is_correct, report = cluster.replay_workload("cold-burst", *options)
    apply_s, apply_count = (cluster.read_metric(SITE, name) - old for name, old in zip(metric_names, before))
    print_figures(
        "roll-ups",
        correct=is_correct,
        answered=f"{report['answer_count']}/{report['query_count']}",
        stale=report["stale_count"],
        wait_ms=report["waits_ms"]["all"],
        commits=report["commit_count"],
        mean_apply_ms=round(1000 * apply_s / max(1, apply_count)),
        site_cpu_s=round(cluster.get_cpu_seconds(SITE) - cpu_before_s),
        site_peak_rss_mib=cluster.get_memory_mib(SITE, "VmHWM"),
    )
    return is_correct and report["answer_count"] == report["query_count"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--site-cpus", default="4,5", help="the large site's CPUs, for taskset")
    parser.add_argument("--burst-size", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--sample", type=float, default=0.01, help="the share of answers to compare with the oracle")
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments)
    other_cpus, cluster.cpus = cluster.cpus, arguments.site_cpus
    start = time.monotonic()
    with cluster.run_nodes({}, "--coordinators=1", "--hubs=1"):
        peak_mib = cluster.get_memory_mib(SITE, "VmHWM")
        print_figures("start", seconds=round(time.monotonic() - start), site_peak_rss_mib=peak_mib)
        # A JVM sizes its pools when it starts, so the other nodes are restarted on their own CPUs.
        cluster.kill(*(name for name in cluster.get_names() if name != SITE))
        cluster.cpus = other_cpus
        cluster.run_command("up")
        # A site that has commits is healthy before it has built its segments.
        wait_until(lambda: is_site_idle(cluster), f"{SITE} to become idle", timeout_s=3600)
        return 0 if replay_burst(cluster, arguments, arguments.seed) else 1


if __name__ == "__main__":
    sys.exit(main())

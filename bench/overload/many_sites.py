#!/usr/bin/env python3
"""Starts hundreds of small sites on this machine, replays a cold burst and the mixed workload, and stops them.

It prints one JSON line for each phase, and exits with 1 unless every query is answered and the check passes.
"""

import argparse
import os
import re
import resource
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import LocalCluster, add_cluster_arguments, print_figures


def generate_data(arguments: argparse.Namespace) -> None:
    """One site in 16 is a warehouse, as in the full chain."""
    warehouse_count = arguments.sites // 16
    sizes = [f"--stores={arguments.sites - warehouse_count}", f"--warehouses={warehouse_count}"]
    command = [str(arguments.carpool), "generate", f"--directory={arguments.data}", *sizes]
    subprocess.run([*command, "--products=200", "--lines-per-day=20"], check=True, stderr=subprocess.DEVNULL)


def measure_memory(cluster: LocalCluster) -> dict[str, int]:
    """The proportional size counts a shared page once over all processes."""
    sites = cluster.get_nodes("site")
    total_kib = 0
    for node in cluster.get_nodes():
        match = re.search(r"^Pss: +(\d+)", Path(f"/proc/{node['pid']}/smaps_rollup").read_text(), re.MULTILINE)
        total_kib += int(match[1]) if match else 0
    return {
        "site_rss_mib": sum(cluster.get_memory_mib(site["name"]) for site in sites) // len(sites),
        "total_pss_mib": total_kib >> 10,
        "threads": sum(len(os.listdir(f"/proc/{node['pid']}/task")) for node in cluster.get_nodes()),
    }


def replay_workload(cluster: LocalCluster, arguments: argparse.Namespace, workload: str, *options: str) -> bool:
    leader = cluster.get_json("coordinator-1", "/v1/status")["leader"]
    old_window_ids = {window["window_id"] for window in cluster.get_json(leader, "/v1/windows")}
    cpu_before = cluster.get_cpu_seconds_by_node()
    is_correct, report = cluster.replay_workload(workload, f"--sample={arguments.sample}", *options)
    cpu_s = {name: seconds - cpu_before[name] for name, seconds in cluster.get_cpu_seconds_by_node().items()}
    windows = [window for window in cluster.get_json(leader, "/v1/windows") if window["window_id"] not in old_window_ids]
    planning_ms = [window["planning_ms"] for window in windows]
    print_figures(
        workload,
        sites=arguments.sites,
        correct=is_correct,
        answered=f"{report['answer_count']}/{report['query_count']}",
        stale=report["stale_count"],
        failures={cause: failures["count"] for cause, failures in report["failure_counts"].items()},
        commits=report["commit_count"],
        wait_ms=[report["waits_ms"]["all"][name] for name in ("p50", "p99")],
        bytes_per_site=sum(report["bytes"].values()) // arguments.sites,
        planning_ms={"windows": len(windows), "sum": round(sum(planning_ms)), "max": round(max(planning_ms))},
        cpu_s={
            "leader": round(cpu_s[leader]),
            "hubs": round(sum(cpu_s[hub["name"]] for hub in cluster.get_nodes("hub"))),
            "site": round(sum(cpu_s[site["name"]] for site in cluster.get_nodes("site")) / arguments.sites, 1),
        },
        **measure_memory(cluster),
    )
    return is_correct and report["answer_count"] == report["query_count"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.set_defaults(cpus=",".join(map(str, sorted(os.sched_getaffinity(0)))))
    parser.add_argument("--sites", type=int, default=64, help="generated into --data unless that exists")
    parser.add_argument("--burst-size", type=int, default=2000)
    parser.add_argument("--duration", type=int, default=60, help="the seconds of the mixed workload")
    parser.add_argument("--sample", type=float, default=0.05, help="the share of answers to compare with the oracle")
    parser.add_argument("--without-bursts", action="store_true", help="leaves the burst of 2,000 out of the mixed workload")
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    if not arguments.data.exists():
        generate_data(arguments)
    cluster = LocalCluster(arguments)
    start = time.monotonic()
    with cluster.run_nodes({}):
        print_figures("start", sites=arguments.sites, seconds=round(time.monotonic() - start), **measure_memory(cluster))
        # A store of 20 lines a day would hardly commit at the rate of its own peak hour.
        options = ["--seed=2", "--write-multiplier=200", "--timeout=900"]
        mixed_options = [f"--duration={arguments.duration}", *(["--without-bursts"] if arguments.without_bursts else [])]
        results = [
            replay_workload(cluster, arguments, "cold-burst", f"--burst-size={arguments.burst_size}", *options),
            replay_workload(cluster, arguments, "mixed", *mixed_options, *options),
        ]
        start = time.monotonic()
    print_figures("stop", seconds=round(time.monotonic() - start))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())

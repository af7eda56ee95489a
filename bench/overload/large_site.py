#!/usr/bin/env python3
"""Generates and imports one large store, restarts it, and replays the dashboards workload on an empty hub while it commits.

It then times the roll-ups of a cold burst of --burst-size queries on an empty hub: at the running store, and after its restart.
Each step is skipped if an earlier run has left its output in --data or --directory. The store's generated files are
deleted once they are imported. The site has its default limits: a heap of 1 GiB, and 2 GiB for DuckDB.
"""

import argparse
import json
import os
import shutil
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, add_cluster_arguments, print_figures, wait_until

SITE_ID = 1
SITE = f"site-{SITE_ID}"
HUB = "hub-1"
SITE_VARIABLES = {"CARPOOL_JAVA_OPTIONS": "-Xmx1g"}
HUB_VARIABLES = {"CARPOOL_JAVA_OPTIONS": "-Xmx5g"}
IMPORT_TIMEOUT_S = 4 * 3600


def get_size_mb(path: Path) -> int:
    return sum(file.stat().st_blocks * 512 for file in [path, *path.rglob("*")] if file.is_file()) // 1_000_000


def get_data_directory(cluster: LocalCluster, name: str) -> Path:
    return Path(cluster.get_node(name)["data_directory"])


def evict_page_cache(directory: Path) -> None:
    for file in directory.rglob("*"):
        if file.is_file():
            with file.open("rb") as stream:
                os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def generate_store(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    sizes = [f"--days={arguments.days}", f"--lines-per-day={arguments.lines_per_day}", "--products=40000"]
    cluster.run_carpool("generate", f"--directory={cluster.data_directory}", "--stores=1", "--warehouses=1", *sizes)


def import_store(cluster: LocalCluster, site_cpus: str, link: str) -> None:
    """A site starts to build its segments once the cluster has confirmed its import, and is healthy when they are built."""
    other_cpus, cluster.cpus = cluster.cpus, site_cpus
    options = [f"--schema={cluster.data_directory / 'schema.sql'}", f"--data={cluster.data_directory}", "--coordinators=1", "--hubs=1"]
    options.append(f"--wan={link}")
    start = time.monotonic()
    with ThreadPoolExecutor() as executor:
        started = executor.submit(cluster.start_nodes, {}, *options)
        wait_until(
            lambda: started.done() or any(cluster.directory.glob(f"nodes/{SITE}/*/segments")), "the import", IMPORT_TIMEOUT_S, 1
        )
        import_s = time.monotonic() - start
        if not (started.done() and started.exception()):
            for file in cluster.data_directory.glob(f"site_{SITE_ID}/*.parquet"):
                file.unlink()
        started.result()
    print_figures(
        "import",
        import_s=round(import_s),
        segment_build_s=round(time.monotonic() - start - import_s),
        site_cpu_s=round(cluster.get_cpu_seconds(SITE)),
        site_peak_rss_mib=cluster.get_memory_mib(SITE, "VmHWM"),
    )
    cluster.run_command("down")
    cluster.cpus = other_cpus


def start_node(cluster: LocalCluster, name: str, cpus: str, variables: dict[str, str]) -> None:
    """A JVM sizes its pools when it starts, so a node is started on its CPUs and not moved to them."""
    cluster.run_carpool("cluster", "start-node", f"--directory={cluster.directory}", name, variables=variables, cpus=cpus)
    cluster.wait_until_healthy(name)


def is_idle(cluster: LocalCluster, name: str) -> bool:
    cpu_before_s = cluster.get_cpu_seconds(name)
    time.sleep(1)
    return cluster.get_cpu_seconds(name) - cpu_before_s < 0.15


def restart_empty_hub(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    cluster.kill(HUB)
    shutil.rmtree(get_data_directory(cluster, HUB) / "retained", ignore_errors=True)
    start_node(cluster, HUB, arguments.hub_cpus, HUB_VARIABLES)


def restart_cold_nodes(cluster: LocalCluster, arguments: argparse.Namespace) -> float:
    """Gives the hub an empty disk, and the site none of its files in memory. Returns the monotonic time of the site's start."""
    restart_empty_hub(cluster, arguments)
    cluster.kill(SITE)
    evict_page_cache(get_data_directory(cluster, SITE))
    start = time.monotonic()
    start_node(cluster, SITE, arguments.site_cpus, SITE_VARIABLES)
    return start


def restart_nodes(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    """Times the site's restart after a crash."""
    start = restart_cold_nodes(cluster, arguments)
    healthy_s = time.monotonic() - start
    outcome = cluster.run_query("SELECT channel, sum(net_amount) FROM sales GROUP BY 1")
    cluster.require(outcome.get("state") == "succeeded", f"an answer after the restart: {outcome}")
    answer_s = time.monotonic() - start
    wait_until(lambda: is_idle(cluster, SITE), "the end of the warm-up")
    idle_s = time.monotonic() - start
    print_figures("restart", healthy_s=round(healthy_s, 1), whole_history_answer_s=round(answer_s, 1), idle_s=round(idle_s, 1))


def read_commit_latencies_ms(history_file: Path) -> list[int]:
    """Returns those of the store's transactions in the last replay."""
    submitted_at_ms: dict[str, int] = {}
    latencies_ms: list[int] = []
    with history_file.open() as lines:
        for event in map(json.loads, lines):
            if event.get("event") == "RunStart":
                latencies_ms.clear()
            elif event.get("event") == "Write" and event["site_id"] == SITE_ID:
                submitted_at_ms[event["key"]] = event["submitted_at_ms"]
            elif event.get("event") == "Commit" and event["key"] in submitted_at_ms:
                latencies_ms.append(event["received_at_ms"] - submitted_at_ms[event["key"]])
    return latencies_ms


def replay_dashboards(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    cpu_before_s = cluster.get_cpu_seconds_by_node()
    names = ("rate", "duration", "speed", "seed", "sample", "max_rows")
    options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in names]
    is_correct, report = cluster.replay_workload("dashboards", *options)
    cluster.require(is_correct, "no violation")
    cluster.require(report["answer_count"] == report["query_count"], "no failed or refused query")
    cluster.require(report["stale_count"] == 0, "no stale answer")
    latencies_ms = read_commit_latencies_ms(cluster.directory / "history.jsonl")
    site_directory = get_data_directory(cluster, SITE)
    print_figures(
        "dashboards",
        answered=f"{report['answer_count']}/{report['query_count']}",
        wait_ms={phase: waits["all"] for phase, waits in report["waits_ms_by_phase"].items()},
        commit_ms={
            "count": len(latencies_ms),
            "p50": statistics.median(latencies_ms),
            "p99": round(statistics.quantiles(latencies_ms, n=100, method="inclusive")[-1]),
        },
        cpu_s={name: round(cluster.get_cpu_seconds(name) - cpu_before_s[name]) for name in (SITE, HUB)},
        site_memory_mib={field: cluster.get_memory_mib(SITE, field) for field in ("VmHWM", "RssAnon", "RssFile")},
        hub_peak_rss_mib=cluster.get_memory_mib(HUB, "VmHWM"),
        disk_mb={
            "site_store": get_size_mb(site_directory / "site.duckdb"),
            "site_segments": get_size_mb(site_directory / "segments"),
            "hub": get_size_mb(get_data_directory(cluster, HUB) / "retained"),
        },
        link_mb=round(sum(report["bytes"][key] for key in ("transfer_bytes_sent", "control_bytes_sent", "bytes_received")) / 1e6, 1),
    )


def replay_rollup_burst(cluster: LocalCluster, arguments: argparse.Namespace, label: str, seed: int) -> None:
    seed_option = f"--seed={seed}"
    header, *queries = cluster.generate_trace("--workload=cold-burst", f"--burst-size={arguments.burst_size}", seed_option)
    entries = [header, *(query for query in queries if query["class"] == "roll-up")]
    trace_file = cluster.directory / "roll-ups.jsonl"
    trace_file.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    cpu_before_s = cluster.get_cpu_seconds(SITE)
    options = [f"--trace={trace_file}", seed_option, f"--sample={arguments.sample}", f"--max-rows={arguments.max_rows}"]
    is_correct, report = cluster.replay_workload("cold-burst", *options, "--timeout=900")
    cluster.require(is_correct, "no violation in the burst")
    cluster.require(report["answer_count"] == report["query_count"], "no failed or refused query in the burst")
    print_figures(
        label,
        answered=f"{report['answer_count']}/{report['query_count']}",
        stale=report["stale_count"],
        wait_ms=report["waits_ms"]["all"],
        commits=report["commit_count"],
        site_cpu_s=round(cluster.get_cpu_seconds(SITE) - cpu_before_s),
        site_peak_rss_mib=cluster.get_memory_mib(SITE, "VmHWM"),
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--site-cpus", default="4,5", help="the store's CPUs, for taskset")
    parser.add_argument("--hub-cpus", default="6,7", help="the hub's CPUs, for taskset")
    parser.add_argument("--link", default="20mbit,40ms,0.5%", help="the --wan profile of a new cluster")
    parser.add_argument("--days", type=int, default=3650)
    parser.add_argument("--lines-per-day", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=12_000, help="queries per hour")
    parser.add_argument("--duration", type=int, default=3600, help="the seconds of the trace")
    parser.add_argument("--speed", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--burst-size", type=int, default=2000, help="0 skips the last two bursts")
    parser.add_argument("--burst-seed", type=int, default=2)
    parser.add_argument("--sample", type=float, default=0.02, help="the share of answers to compare with the oracle")
    parser.add_argument("--max-rows", type=int, default=130_000_000, help="the oracle's row budget")
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments)
    try:
        if not (cluster.data_directory / "chain.json").exists():
            generate_store(cluster, arguments)
        if not cluster.cluster_file.exists():
            import_store(cluster, arguments.site_cpus, arguments.link)
        cluster.run_command("up")
        restart_nodes(cluster, arguments)
        replay_dashboards(cluster, arguments)
        if arguments.burst_size:
            restart_empty_hub(cluster, arguments)
            replay_rollup_burst(cluster, arguments, "roll-ups", arguments.burst_seed)
            restart_cold_nodes(cluster, arguments)
            replay_rollup_burst(cluster, arguments, "roll-ups after a restart", arguments.burst_seed + 1)
    finally:
        if cluster.cluster_file.exists():
            cluster.run_command("down")
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())

"""Replays a workload, and reports what each node's counters gained meanwhile."""

import argparse
import json
import re
import statistics
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from cluster_driver import ClusterDriver

THREAD_COUNT = 32
START_TIME = "process_start_time_seconds"
INTERFACE_PATTERN = re.compile(r'carpool_interface_(sent|received)_bytes_total\{.*?interface="([^"]+)".*')

Counters = dict[str, float]


def read_node_counters(cluster: ClusterDriver, name: str) -> Counters | None:
    """Returns None if the node does not respond."""
    try:
        samples = cluster.read_metrics(name)
        ledger = cluster.get_json(name, "/v1/bytes") if name.startswith("site-") else None
    except RuntimeError:
        return None
    values = {sample.split("{")[0]: value for sample, value in samples.items()}
    counters = {START_TIME: values[START_TIME], "cpu_seconds": values["process_cpu_seconds_total"]}
    if ledger:
        counters["ledger sent"] = ledger["transfer_bytes_sent"] + ledger["control_bytes_sent"]
        counters["ledger received"] = ledger["bytes_received"]
        for match in filter(None, map(INTERFACE_PATTERN.fullmatch, samples)):
            counters[f"interface {match[2]} {match[1]}"] = samples[match[0]]
    return counters


def read_counters(cluster: ClusterDriver) -> dict[str, Counters]:
    names = cluster.get_names()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        readings = executor.map(lambda name: read_node_counters(cluster, name), names)
        return {name: counters for name, counters in zip(names, readings) if counters}


def subtract_counters(before: Counters, after: Counters) -> Counters:
    """Only the CPU time starts again at 0 when a node restarts."""
    usage = {key: value - before.get(key, 0) for key, value in after.items()}
    if usage.pop(START_TIME):
        usage |= {"cpu_seconds": after["cpu_seconds"], "restarted": 1}
    return usage


def print_usage(usage_by_node: dict[str, Counters], hosts_by_node: dict[str, str]) -> None:
    print(f"\n{'CPU seconds':<24} {'nodes':>7} {'total':>9} {'median':>9} {'max':>9}")
    for role in ("coordinator", "hub", "site"):
        seconds = {name: usage["cpu_seconds"] for name, usage in usage_by_node.items() if name.startswith(role)}
        if seconds:
            busiest = max(seconds, key=seconds.__getitem__)
            figures = (sum(seconds.values()), statistics.median(seconds.values()), seconds[busiest])
            print(f"  {role:<22} {len(seconds):>7}", *(f"{figure:>9.1f}" for figure in figures), busiest)
    # Site 0 often shares its machine with a coordinator, whose traffic its interface would count.
    sites = {name: usage for name, usage in usage_by_node.items() if name.startswith("site-") and name != "site-0"}
    # The sites of one machine each report the same interfaces.
    site_counts_by_host = Counter(hosts_by_node[name] for name in sites)
    print(f"\n{'Bytes, without site 0':<34} {'total':>15} {'of ledger':>10}")
    for direction in ("sent", "received"):
        ledger_bytes = sum(usage[f"ledger {direction}"] for usage in sites.values())
        for key in sorted({key for usage in sites.values() for key in usage if key.endswith(direction) and usage[key]}):
            byte_count = sum(
                usage.get(key, 0) / (site_counts_by_host[hosts_by_node[name]] if key.startswith("interface") else 1)
                for name, usage in sites.items()
            )
            print(f"  {key:<32} {byte_count:>15,.0f} {byte_count / max(1, ledger_bytes):>10.1%}")
    if restarted_names := [name for name, usage in usage_by_node.items() if "restarted" in usage]:
        print(f"The CPU time of {restarted_names} counts from their last restart.")


def replay_workload(arguments: argparse.Namespace) -> None:
    cluster = ClusterDriver(arguments.launcher, arguments.directory)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(cluster.wait_until_healthy, cluster.get_names()))
    before = read_counters(cluster)
    exit_status = cluster.start_replay(f"--report={arguments.output_directory / 'report.json'}", *arguments.options).wait()
    after = read_counters(cluster)
    usage_by_node = {name: subtract_counters(before[name], after[name]) for name in before if name in after}
    (arguments.output_directory / "nodes.json").write_text(json.dumps(usage_by_node, indent=2))
    print_usage(usage_by_node, {node["name"]: urlsplit(node["http_url"]).netloc.rpartition(":")[0] for node in cluster.get_nodes()})
    if unread_names := sorted(set(cluster.get_names()) - set(usage_by_node)):
        print(f"The figures leave out {unread_names}, whose counters could not be read.")
    sys.exit(exit_status)

"""Starts and stops the nodes of one machine."""

import argparse
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

from cluster_driver import ClusterDriver, is_node_process, is_running, wait_until

GENERATE_OPTIONS = {
    "store_count": "--stores",
    "warehouse_count": "--warehouses",
    "day_count": "--days",
    "product_count": "--products",
    "lines_per_day": "--lines-per-day",
    "end_date": "--end-date",
    "seed": "--seed",
    "largest_store_size": "--largest-store",
    "shipment_day_count": "--shipment-days",
}


def find_node_directories(cluster: ClusterDriver, arguments: argparse.Namespace) -> list[Path]:
    """Clusters of one chain share the generated files, and each has its own directory for its nodes."""
    nodes = [node for node in cluster.get_nodes() if urlsplit(node["http_url"]).hostname == arguments.host.lower()]
    if not nodes:
        raise ValueError(f"--host={arguments.host} has no node in {cluster.cluster_file}")
    return [arguments.state_directory.resolve() / cluster.directory.name / "nodes" / node["name"] for node in nodes]


def find_pid(node_directory: Path) -> int | None:
    pid_file = node_directory / "node.pid"
    pid = int(pid_file.read_text() or 0) if pid_file.exists() else None
    return pid if pid and is_node_process(pid, node_directory) else None


def generate_site(cluster: ClusterDriver, site_id: int, output_directory: Path) -> None:
    chain = json.loads((cluster.data_directory / "chain.json").read_text())["chain"]
    options = [f"{GENERATE_OPTIONS[key]}={value}" for key, value in chain.items()]
    # The nodes' JVM options would confine the generator to one core.
    cluster.run_carpool("generate", "--directory", output_directory, "--site", site_id, *options, variables={"CARPOOL_JAVA_OPTIONS": ""})


def start_nodes(arguments: argparse.Namespace) -> None:
    """A stopped node restarts with its data, and a running one is only awaited."""
    cluster = ClusterDriver(arguments.launcher, arguments.directory)
    directories = find_node_directories(cluster, arguments)
    log_directory = arguments.log_directory or arguments.state_directory
    log_directory.mkdir(parents=True, exist_ok=True)
    processes: dict[Path, subprocess.Popen[bytes]] = {}
    for directory in directories:
        if not directory.exists():
            if (site_id := cluster.get_node(directory.name).get("site_id")) is not None:
                generate_site(cluster, site_id, arguments.state_directory / "data")
            shutil.copytree(cluster.directory / "nodes" / directory.name, directory)
            # After a power loss, the node must find the configuration that it started with.
            os.sync()
        if not find_pid(directory):
            log_file = log_directory / f"{directory.name}.log"
            command = [arguments.node_launcher, "node", "--config", directory / "node.json"]
            with log_file.open("a") as log:
                processes[log_file] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            (directory / "node.pid").write_text(str(processes[log_file].pid))

    def is_healthy(name: str) -> bool:
        for log_file, process in processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"A node exited with {process.returncode}; {log_file} ends: {log_file.read_text()[-1000:]}")
        return cluster.is_healthy(name)

    for directory in directories:
        wait_until(lambda: is_healthy(directory.name), f"the health of {directory.name}", arguments.timeout, interval_s=1)


def stop_nodes(arguments: argparse.Namespace) -> None:
    directories = find_node_directories(ClusterDriver(arguments.launcher, arguments.directory), arguments)
    pids = list(filter(None, map(find_pid, directories)))
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(map(is_running, pids)), f"the exit of pids={pids}")
